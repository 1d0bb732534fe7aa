"""A worker's links to planners, coordinators and peers, and the relay of its cell."""
