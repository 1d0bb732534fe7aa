"""From text to a tree, by way of DuckDB's binder."""
