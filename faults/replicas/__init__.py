"""Holds a table of changing files in two copies to a model of those files."""
