"""From a settled tree to a graph of fragments."""
