"""Queries that one plan cannot hold, which run as stages or as fragments."""
