"""CSV and JSON Lines files: how they are written, and what types their columns have."""
