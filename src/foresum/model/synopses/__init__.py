"""What is derived from a table: samples, rollups, excerpts and shards."""
