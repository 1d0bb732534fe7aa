"""For which jobs the workers are asked to hold deleted files."""

from unittest.mock import MagicMock, Mock

import pytest

from foresum.coordinator.jobs.version_moves import Moves


@pytest.mark.parametrize("awaits", ["", "retry", "holder", "worker"])
def test_nothing_is_held_for_a_job_that_waits_for_a_worker(awaits):
    status = Mock(**{"progress.awaits": awaits})
    moves = Moves(MagicMock(running={"j": status}), Mock(), Mock())
    assert moves._running("j") is (status.job if awaits in ("", "retry") else None)
