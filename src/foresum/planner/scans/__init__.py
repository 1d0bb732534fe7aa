"""Scans of a table's files: which chunks go first, and on which machines."""
