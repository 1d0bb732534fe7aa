"""A tree that one leaf cannot hold is cut into stages, each a leaf. See docs/guide/sql.md."""
