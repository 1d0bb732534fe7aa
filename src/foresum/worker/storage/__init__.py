"""What a worker keeps for jobs and tables, and how that passes to and from its peers."""
