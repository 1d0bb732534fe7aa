"""From runs that cover every chunk to the exact answer, with large state kept on the workers."""
