"""The workers that a coordinator can reach, and where to place copies among them."""
