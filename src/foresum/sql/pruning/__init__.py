"""What a table's summaries prove about a plan's rows in each chunk. `limit.py` is the entry."""
