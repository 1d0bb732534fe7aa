"""Arrow's values and types, as they pass to and from DuckDB, JSON and files."""
