"""The scheduler that a cell's relay runs for every planner, and the work delegated to it."""
