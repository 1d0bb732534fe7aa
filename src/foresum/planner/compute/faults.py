"""A fault in an estimate costs the early answers, and never the exact one."""

import logging

from foresum.model.errors import Error

FAILED = "an estimate failed"
"""The tests fail on a node that has logged this, as the job itself shows nothing wrong."""

log = logging.getLogger(__name__)


def note_of(fault: Exception, job: str) -> str:
    """Gives the line for the job's log. A bug is also logged by the node."""
    if not isinstance(fault, Error):
        log.error(FAILED, exc_info=fault, extra={"job": job})
    return f"{FAILED}, so it goes on to the exact answer: {fault!r}"
