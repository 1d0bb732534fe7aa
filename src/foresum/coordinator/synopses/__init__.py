"""Building a table's synopses on the workers, and keeping them built."""
