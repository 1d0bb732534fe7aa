"""A lake's hidden column stays hidden when it takes a name that was granted."""

import pyarrow as pa
import pytest
from msgspec.structs import replace
from pyiceberg.types import StringType

import foresum
from foresum.engine import Engine
from foresum.tables.lakes.evolution import former_names
from tests.tables.deleting import LAKES
from tests.tables.rig import add
from tests.waiting import eventually

ROWS = pa.table({"n": [1, 2], "country": ["DE", "US"], "email": ["a@secret", "b@secret"]})
SWAP = [{"country": "email", "email": "country"}]
IN_TURN = [{"country": "region"}, {"email": "country"}]


def lake_in(folder, mode):
    folder.mkdir(exist_ok=True)
    lake = LAKES[mode](folder / "lake", ROWS.schema, mode)
    lake.append(ROWS)
    return lake


@pytest.mark.parametrize(
    ("mode", "renames", "way"),
    [
        ("name", SWAP, "refresh"),
        ("id", IN_TURN, "refresh"),
        ("parquet", SWAP, "follow"),
        ("parquet", IN_TURN, "replace"),
    ],
)
def test_a_grant_loses_a_name_that_a_hidden_column_takes(secured, tmp_path, mode, renames, way):
    root, lake, name = secured.root, lake_in(tmp_path, mode), f"renamed_{mode}_{way}"
    options = {"private": True, "samples": False, "pinned": way != "follow"}
    table = root.add_table(name, lake.source, **options)
    given = {"ann": ["n", "country"], "bob": ["country"], "cy": ["country", "email"], "di": None}
    for user, columns in given.items():
        root.grant(name, user, columns=columns)
    ann, bob, cy, di = (secured.connect(secured.token(user)) for user in given)
    (earlier := ann.submit(sql := f"FROM {name} ORDER BY ALL")).result()

    def is_followed():
        return root.submit(sql).result().column_names == lake.names

    for names in renames:
        lake.rename(names)
        if way == "refresh":
            table.refresh()
        elif way == "replace":
            root.add_table(name, lake.source, replace=True, **options)
        eventually(is_followed)

    assert ann.submit(sql).result().to_pydict() == {"n": [1, 2]}
    for reader in cy, di:
        assert reader.submit(sql).result()["country"] == ROWS["email"]
    with pytest.raises(foresum.Denied):
        bob.submit(sql)
    root.grant(name, "ann", columns=lake.names)
    with pytest.raises(foresum.Denied):  # its names meant other columns, or it may move to those
        ann.job(earlier.id).result()
    assert di.job(earlier.id).result()["country"] == ROWS["country"]


def test_a_rename_is_noticed_when_the_table_is_replaced_from_another_source(secured, tmp_path):
    root, name = secured.root, "renamed_elsewhere"
    old, new = lake_in(tmp_path / "a", "parquet"), lake_in(tmp_path / "b", "parquet")
    root.add_table(name, old.source, private=True, samples=False)
    root.grant(name, "ann", without=["email"])
    new.rename(*SWAP)
    root.add_table(name, new.source, samples=False, replace=True)
    ann = secured.connect(secured.token("ann"))
    assert ann.submit(f"FROM {name}").result().column_names == ["n"]


@pytest.mark.parametrize("mode", ["parquet", "name"])
def test_a_column_is_known_by_its_id_when_every_file_is_new(tmp_path, mode):
    old, new, engine = lake_in(tmp_path / "a", mode), lake_in(tmp_path / "b", mode), Engine()
    new.rename(*SWAP)
    assert former_names(add(engine, old.source), add(engine, new.source)) == {"n": "n"} | SWAP[0]


def test_a_table_that_was_stored_without_ids_had_the_names_of_its_files(tmp_path):
    lake, engine = lake_in(tmp_path, "parquet"), Engine()
    before = replace(add(engine, lake.source), field_ids=())
    lake.rename(*SWAP)
    assert former_names(before, add(engine, lake.source)) == {"n": "n"} | SWAP[0]


def test_a_new_column_does_not_inherit_the_grant_of_its_name(secured, tmp_path, name):
    root, lake = secured.root, lake_in(tmp_path, "parquet")
    table = root.add_table(name, lake.source, private=True, samples=False, pinned=True)
    root.grant(name, "ann", columns=["n", "country"])
    lake.rename(IN_TURN[0])
    table.refresh()
    lake._table.update_schema().add_column("country", StringType()).commit()
    lake.rename({})
    table.refresh()
    assert "country" in root.submit(f"FROM {name}").result().column_names
    ann = secured.connect(secured.token("ann"))
    assert ann.submit(f"FROM {name}").result().column_names == ["n"]


def test_a_remade_table_does_not_pass_on_a_column_that_took_a_name(secured, tmp_path, name):
    root, lake = secured.root, lake_in(tmp_path, "parquet")
    table = root.add_table(name, lake.source, private=True, samples=False, pinned=True)
    remake = f"CREATE OR REPLACE TABLE {name}_m AS SELECT country FROM {name}"
    root.submit(remake).result()
    root.grant(f"{name}_m", "bob")
    root.submit(remake).result()
    bob = secured.connect(secured.token("bob"))
    assert len(bob.submit(f"FROM {name}_m").result()) == len(ROWS)
    lake.rename(*SWAP)
    table.refresh()
    root.submit(remake).result()
    with pytest.raises(foresum.Denied):
        bob.submit(f"FROM {name}_m")
