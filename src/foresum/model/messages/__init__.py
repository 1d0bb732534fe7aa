"""What nodes and clients send each other."""
