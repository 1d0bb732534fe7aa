"""Reads of rollups and samples, the rounds that estimate from them, and their merge trees."""
