"""Reads of shards: the waves that give early answers, and the rest that make them exact."""
