"""A worker's part in building a table's synopses."""
