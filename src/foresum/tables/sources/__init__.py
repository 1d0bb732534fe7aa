"""Which files a source names, and how that changes."""
