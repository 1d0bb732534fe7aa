"""What every layer must know of SQL: its tokens, statements, parameters, types and macros."""
