"""Parquet files: what their footers tell, and where those cannot be trusted."""
