"""Whose work runs next on this machine, for how long, and with whose other work."""
