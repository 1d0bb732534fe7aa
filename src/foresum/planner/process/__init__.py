"""A planner's process: its sockets, its clock, and its calls to executors."""
