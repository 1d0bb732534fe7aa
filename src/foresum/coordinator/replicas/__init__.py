"""Making lost copies again, with no operator. `placement` chooses what is copied where."""
