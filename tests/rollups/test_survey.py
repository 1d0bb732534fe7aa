"""Measures are tried on a chunk together, as each query parses the file's whole footer."""

from unittest.mock import Mock

import numpy as np

from foresum.bench.adlog import ranks
from foresum.model.synopses.rollup import Measure
from foresum.synopses.rollups import survey
from foresum.synopses.rollups.survey import Survey
from foresum.synopses.samples.draw import mix
from tests.rollups.rig import MEASURES


def survey_of(rig, source):
    return Survey(rig.engine, source, rig.table.layout, rig.table.chunks[:1], [])


def test_one_reading_gives_what_a_reading_for_each_would(rig):
    survey = survey_of(rig, source := Mock(wraps=rig.source))
    alone = {measure: survey.measures([measure])[measure] for measure in MEASURES}
    source.reset_mock()
    assert survey.measures(MEASURES) == alone
    assert source.open.call_count == 1
    assert 0.3 < alone[Measure("avg", 't."micros"')][2] < 0.37


def test_a_measure_that_fails_leaves_out_no_other(rig):
    failing = Measure("avg", 'CAST(t."colour" AS INTEGER)')
    assert list(survey_of(rig, rig.source).measures([failing, *MEASURES])) == MEASURES


def test_groups_are_projected_to_far_more_rows():
    def hashes(count):
        ids = (
            ranks(chance, values, skew, count).astype(np.uint64)
            for values, skew in [(3000, 1.1), (100, 0.8)]
        )
        return (mix(next(ids) * np.uint64(1000) + next(ids)) >> np.uint64(32)).astype(np.uint32)

    chance = np.random.default_rng(1)
    projected = survey._projected(hashes(200_000), np.array([0.1, 1, 20]))
    counted = [len(np.unique(hashes(count))) for count in (20_000, 200_000, 4_000_000)]
    assert np.allclose(projected, counted, rtol=0.2)
