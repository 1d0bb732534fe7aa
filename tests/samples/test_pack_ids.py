"""A pack's id follows from all that decides its rows."""

from msgspec.structs import replace

from foresum.coordinator.upgrade.reassembly import keeps_samples
from foresum.model.table import Logged
from foresum.synopses.samples.layers import order_of
from tests.samples.lab import Lab


def test_the_same_files_read_another_way_have_other_packs(tmp_path):
    table = Lab(tmp_path).fill(1, rows=10)
    (chunk,), (shape,) = table.chunks, table.layout.shapes
    layout = replace(table.layout, shapes=(replace(shape, partitions=("kind",)),))
    tables = [table, replace(table, layout=layout)]
    tables += [
        replace(table, chunks=[replace(chunk, logged=Logged("", (("kind", v),)))]) for v in "ab"
    ]
    assert len({order_of(each, "rank", 0, each.everything).id for each in tables}) == len(tables)


def test_an_earlier_releases_samples_are_not_kept_where_a_log_gives_values(tmp_path):
    """Their ids did not cover those values."""
    table = Lab(tmp_path).fill(1, rows=10)
    for logged in None, Logged("", (("kind", "a"),)):
        lake = replace(table, chunks=[replace(table.chunks[0], logged=logged)])
        assert keeps_samples(lake, lake) == (logged is None)
