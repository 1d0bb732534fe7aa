"""Measures are tried on a chunk together, as each query parses the file's whole footer."""

from unittest.mock import Mock

from foresum.model.synopses.rollup import Measure
from foresum.synopses.rollups.survey import Survey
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
