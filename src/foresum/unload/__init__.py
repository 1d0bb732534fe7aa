"""A worker's part in writing a result as Parquet files: see `model.unload`."""
