from foresum.model.codec import ChunkSet
from foresum.model.messages.control import Conclude, Publish
from foresum.model.snapshot import Answer, Manifest
from foresum.model.tuning import PlannerTuning
from foresum.planner.publisher import Publisher


class Outlet(list):
    to_coordinator = list.append

    @property
    def published(self) -> list[tuple[int, int]]:
        """Each snapshot's version, and how many chunks it scanned."""
        return [(o.manifest.version, len(o.manifest.scanned)) for o in self if type(o) is Publish]


def snapshot(scanned: int, at: float = 0.0, ready: bool = False, version: int = 0) -> Manifest:
    answer, chunks, none = Answer(None, [], ready), ChunkSet(range(scanned)), ChunkSet()
    return Manifest("j", version, "t", [], [], [], answer, False, 0.95, chunks, none, none, 0, at)


def published(*offers: Manifest, last: Manifest | None = None) -> list[tuple[int, int]]:
    outlet = Outlet()
    publisher = Publisher(outlet, 1, last, PlannerTuning())
    for offer in offers:
        publisher.offer(offer)
        publisher.acknowledge()
    return outlet.published


def test_the_first_and_the_first_ready_go_at_once_and_others_wait():
    offers = snapshot(0), snapshot(1, 0.01), snapshot(2, 0.02, True), snapshot(3, 0.03, True)
    assert published(*offers) == [(1, 0), (2, 2)]


def test_the_gaps_grow_with_the_jobs_age():
    offers = [snapshot(second, second) for second in range(10, 30)]
    assert published(*offers) == [(1, 10), (2, 14), (3, 20), (4, 28)]


def test_ready_is_never_taken_back():
    assert published(snapshot(1, 0, True), snapshot(2, 9), snapshot(3, 9, True)) == [(1, 1), (2, 3)]


def test_a_new_owner_carries_on_the_versions_once_it_has_caught_up():
    assert published(snapshot(4, 8), snapshot(5, 9), last=snapshot(5, version=7)) == [(8, 5)]


def test_one_is_sent_at_a_time_and_the_ending_comes_last():
    outlet, ending = Outlet(), Conclude("j", 1, "stopped", "why")
    publisher = Publisher(outlet, 1, None, PlannerTuning())
    for second in range(3):
        publisher.offer(snapshot(second, second))
    publisher.end(ending)
    assert len(outlet) == 1
    publisher.acknowledge()
    publisher.acknowledge()
    assert (outlet.published, outlet[2:]) == ([(1, 0), (2, 2)], [ending])


def test_an_estimate_that_can_wait_is_published_only_if_ready_or_the_job_stops():
    publisher = Publisher(outlet := Outlet(), 1, None, PlannerTuning())
    publisher.offer(snapshot(1), can_wait=True)
    assert outlet.published == []
    publisher.end(Conclude("j", 1, "stopped", "its deadline"))
    assert outlet.published == [(1, 1)]

    Publisher(outlet := Outlet(), 1, None, PlannerTuning()).offer(
        snapshot(2, ready=True), can_wait=True
    )
    assert outlet.published == [(1, 2)]
