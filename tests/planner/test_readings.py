"""When a job asks again for the packs that it has lost."""

from unittest.mock import Mock

from foresum.model.codec import ChunkSet
from foresum.model.machine import UNTHROTTLED, Hello
from foresum.model.synopsis import Pack
from foresum.model.tasks import Failed, Read
from foresum.model.tuning import Tuning
from foresum.planner.dispatch import Dispatcher
from foresum.planner.pool import Pool
from foresum.planner.readings import Readings


def test_a_lost_pack_is_regained_once_and_only_when_an_absent_holder_returns():
    pool, estimator = Pool(Tuning().planner), Mock()
    readings = Readings(Dispatcher("j/1", Mock(), pool, Mock(), Tuning()), estimator)

    def regains_after_joining(name):
        pool.join(Hello(name, name, UNTHROTTLED), 0.0)
        readings.regain(0.0)
        return estimator.regain.call_count

    assert regains_after_joining("empty") == 0
    read = Read([Pack("p", "estimate", 0, ChunkSet([0]), 1, 1, ("down", "empty"))], 1, ChunkSet())
    readings.start(read, 0.0)
    readings.hear(Failed("missing", "no such pack", job="j/1", number=0), 0.0)
    estimator.lose.assert_called_once_with(read)
    assert list(map(regains_after_joining, ["stranger", "down", "down"])) == [0, 1, 1]
