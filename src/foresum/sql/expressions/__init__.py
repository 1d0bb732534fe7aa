"""The scalar expressions of a plan: their tree, how they are read, and what they may do."""
