"""A disk goes from under running workers."""

from faults.inject import paused


def unmount(cluster, folder, away):
    """Leave an empty folder in its place. No worker sees it missing, which would be a deletion."""
    with paused([pid for node in cluster.nodes if node.role == "worker" for pid in node.pids]):
        folder.rename(away)
        folder.mkdir()
    return away
