"""What is done to a query's syntax tree before DuckDB binds it: parsing, checks and rewrites."""
