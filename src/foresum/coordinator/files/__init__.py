"""Keeping a table equal to its files."""
