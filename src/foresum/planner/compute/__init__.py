"""All that a job has executors do, since no user's expression runs in a planner's own process."""
