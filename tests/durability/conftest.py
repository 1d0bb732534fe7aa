import pytest

from foresum.coordinator.jobs import manifests
from foresum.ledger import MemoryLedger
from foresum.model.config import Limits
from tests.durability.rig import Node


@pytest.fixture
def ledger():
    return MemoryLedger()


@pytest.fixture(params=["inline", "in blobs"])
def is_inline(request, monkeypatch):
    """Where manifests are kept."""
    if request.param == "in blobs":
        monkeypatch.setattr(manifests, "BUDGET", 0)
    return request.param == "inline"


@pytest.fixture
async def start(ledger, tmp_path, is_inline):
    """Starts a coordinator that has a table `events`."""
    nodes = []

    async def start(**limits):
        nodes.append(Node(ledger, tmp_path, Limits(**limits)))
        await nodes[-1].set_table(b"version 1")
        return nodes[-1]

    yield start
    for node in nodes:
        node.crash()


@pytest.fixture
async def node(start):
    return await start()
