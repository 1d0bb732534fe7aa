import asyncio

import pytest

from foresum.model.tuning import PlannerTuning
from foresum.planner.process import outbox


class Line:
    """A link that keeps each write."""

    def __init__(self):
        self.writes, self.gathered = [], []

    def gather(self, message):
        self.gathered.append(message)

    def flush(self):
        if self.gathered:
            self.writes.append(self.gathered)
        self.gathered = []


@pytest.fixture
async def box():
    """It may write 50 times at once, and then once in each twentieth of a second."""
    return outbox.Outbox(1, PlannerTuning(writes=20, saved_writes=2.5))


async def test_within_its_allowance_each_message_is_written_at_once(box):
    line = Line()
    for number in range(40):
        box.send(line, number, is_urgent=False)
    assert line.writes == [[number] for number in range(40)]


async def test_a_flood_arrives_whole_and_in_order_in_few_writes(box):
    lines = [Line() for _ in range(10)]
    for number in range(100):
        for line in lines:
            box.send(line, number, is_urgent=False)
    while any(line.gathered for line in lines):
        await asyncio.sleep(0.01)
    assert sum(len(line.writes) for line in lines) < 100
    for line in lines:
        assert [number for write in line.writes for number in write] == list(range(100))


async def test_an_urgent_message_waits_for_no_turn_and_passes_nothing(box):
    line = Line()
    for number in range(200):
        box.send(line, number, is_urgent=False)
    waiting = line.gathered[:]
    box.send(line, "read", is_urgent=True)
    assert waiting
    assert line.writes[-1] == [*waiting, "read"]
