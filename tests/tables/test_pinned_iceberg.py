"""An Iceberg table whose snapshots expire has the same files as before."""

import pytest
from msgspec.structs import replace
from pyiceberg.types import LongType

from foresum.coordinator.files.listings import differences
from tests.tables.rig import add, ask, write
from tests.tables.test_lake_changes import looker
from tests.tables.test_lakes import catalog_in, hinted, rows
from tests.tables.upgrading import upgraded


def with_a_reused_name(tmp_path, has_ids):
    given = rows(1, price=[2])
    own = catalog_in(tmp_path).create_table("n.t", given.schema)
    own.add_files([str(write(tmp_path / "old.parquet", given))])
    own.overwrite(given)
    own.update_schema().delete_column("price").commit()
    own.update_schema().add_column("price", LongType()).commit()
    for name in "ab":
        path = write(tmp_path / f"{name}.parquet", given)
        own.append(given) if has_ids else own.add_files([str(path)])
    return own


@pytest.mark.parametrize("has_ids", [True, False])
def test_even_if_a_name_has_been_used_again(engine, tmp_path, has_ids):
    table = add(engine, hinted(own := with_a_reused_name(tmp_path, has_ids)))
    earlier = [snapshot.snapshot_id for snapshot in own.snapshots()[:-1]]
    own.maintenance.expire_snapshots().by_ids(earlier).commit()
    assert len(own.refresh().snapshots()) == 1
    assert not any(differences(table, "", looker(hinted(own))()))
    after = add(engine, hinted(own), table)
    assert after.chunks == table.chunks
    assert ask(engine, after, "SELECT sum(price) FROM t") == [(4,)]


def test_so_has_one_that_an_earlier_release_pinned(engine, tmp_path):
    table = add(engine, source := hinted(with_a_reused_name(tmp_path, has_ids=True)))
    old = [replace(chunk, logged=replace(chunk.logged, reused=None)) for chunk in table.chunks]
    table = upgraded(engine, replace(table, chunks=old), looker(source)())
    assert not any(differences(table, "", looker(source)()))
