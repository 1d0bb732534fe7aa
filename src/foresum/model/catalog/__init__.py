"""What the ledger records of tables, and who may see it."""
