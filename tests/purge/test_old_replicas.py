"""A replica that 0.4.0 made has no label, so a purge cannot know it by its file."""

from unittest.mock import AsyncMock, Mock

import pytest

from foresum.coordinator.replicas import strays
from foresum.model.catalog.purge import Purge, Removed, purge_key
from foresum.model.codec import encode
from foresum.tables.replicas import Replica, family_of


@pytest.mark.parametrize(
    ("table", "worker", "made", "goes"),
    [
        ("t", "back", 50, True),
        ("t", "back", 150, False),
        ("t", "w", 50, False),
        ("u", "back", 50, False),
    ],
)
async def test_a_forgotten_worker_keeps_none_from_before_a_purge(table, worker, made, goes):
    purge = Purge("t", "root", 200.0, Removed(), frozenset(), frozenset(), barred={"back": 100.0})
    mirror = Mock(records={purge_key("t"): Mock(value=encode(purge))})
    replica = Replica(f"{family_of(table)}-{'0' * 24}", made=made)
    facts = AsyncMock(), mirror, Mock(live={})
    verdicts = await strays._on_record(*facts, {worker: [replica]}, {})
    assert verdicts == {worker: {replica.id: "purged"} if goes else {}}
