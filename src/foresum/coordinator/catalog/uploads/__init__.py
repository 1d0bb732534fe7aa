"""The types in which an upload's columns are stored."""
