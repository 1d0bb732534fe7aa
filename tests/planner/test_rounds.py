"""When a job asks again for the packs that it has lost."""

from unittest.mock import Mock

from foresum.model.codec import ChunkSet
from foresum.model.machine import UNTHROTTLED, Hello
from foresum.model.messages.tasks import Failed, Read
from foresum.model.synopses.synopsis import Pack
from foresum.model.tuning import Tuning
from foresum.planner.compute.computations import Progress
from foresum.planner.packs.rounds import EstimationRounds
from foresum.scheduler.dispatch import Dispatcher
from foresum.scheduler.pool import Pool


def test_a_lost_pack_is_regained_once_and_only_when_an_absent_holder_returns():
    pool, context = Pool(Tuning().planner), Mock()
    context.shared = Mock(pool=pool, tuning=Tuning(), clock=lambda: 0.0)
    context.life.age = 0.0
    context.dispatcher = Dispatcher("j/1", Mock(), pool, Mock(), Tuning())
    read = Read([Pack("p", "estimate", 0, ChunkSet([0]), 1, 1, ("down", "empty"))], 1, ChunkSet())
    first, runs = Progress(b"", [read], False, False), Mock(parts=[], inline=ChunkSet(), rows=0)
    rounds = EstimationRounds(context, runs, Mock(), Mock(), first)

    def end_round():
        rounds.estimate(0.0, may_rank=False)
        _, _, (_, _, round, _), then, _ = context.compute.call.call_args.args
        then(Progress(b"", [], False, False))
        return round

    def regains_after_joining(name):
        pool.join(Hello(name, name, UNTHROTTLED), 0.0)
        rounds.begin(0.0)
        return end_round().regain

    pool.join(Hello("empty", "empty", UNTHROTTLED), 0.0)
    rounds.read(0.0)
    context.dispatcher.hear(
        pool.machines["empty"], Failed("missing", "no such pack", job="j/1", number=0), 0.0
    )
    assert end_round().results == [(read, None)]
    regains = map(regains_after_joining, ["empty", "stranger", "down", "down"])
    assert list(regains) == [False, False, True, False]


def test_deferred_reads_are_made_after_all_once_the_exact_answer_is_late():
    context, tuning = Mock(), Tuning()
    context.shared = Mock(tuning=tuning, clock=lambda: 0.0, crowd=lambda: 0)
    context.life.age, context.dispatcher.need, context.plan.listing = 0.0, 0.0, None
    context.dispatcher.machines = {}
    first, runs = Progress(b"", [], False, False), Mock(parts=[], inline=ChunkSet(), rows=0)
    rounds = EstimationRounds(context, runs, Mock(is_set=False), Mock(), first)

    def end_round(progress):
        rounds.estimate(0.0, may_rank=False, coming=[7])
        _, _, (_, _, round, _), then, _ = context.compute.call.call_args.args
        then(progress)
        return round

    assert end_round(first._replace(is_hopeless=True, is_deferred=True)).coming == ChunkSet([7])
    late = tuning.planner.deferral
    assert [rounds.is_due(now, None, is_last=False) for now in (late / 2, late)] == [False, True]
    rounds.is_open = True
    assert end_round(first).coming is None
    assert not rounds.is_hopeless
