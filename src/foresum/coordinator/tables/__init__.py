"""Adding, refreshing and dropping tables, over their files and synopses."""
