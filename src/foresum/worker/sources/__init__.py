"""A worker's part in listing, watching and copying tables' files."""
