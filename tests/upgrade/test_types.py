"""The tables that 0.2.0 made. `make_types.py` has the fixture."""

import pytest

import foresum
from tests.upgrade.make_types import ID, LOST


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize("release", ["types-3"], indirect=True)
def test_one_that_may_have_lost_a_type_is_stale_until_it_is_made_again():
    with foresum.LocalCluster("one", workers=1, planners=1) as up, foresum.connect(up.url) as db:

        def stale(sql):
            return " ".join(db.submit(sql).wait_exact(60).stale)

        assert stale("FROM uploaded") == ""
        assert "the types of code (JSON). Make" in stale("FROM whole")  # '12', and no other column
        for name in LOST:
            kind = "UUID" if name == "nested" else name.upper()
            assert f"may have lost the types of x ({kind})" in stale(f"FROM of_{name}")
        assert "x (UUID)" in stale("FROM uploaded JOIN of_uuid ON id = x")
        assert "x (UUID)" in db.table("of_uuid").info.stale
        with pytest.raises(foresum.Error, match="lost the types"):
            db.submit("CREATE TABLE copied AS FROM of_uuid").result(60)

        for name, value in ("of_uuid", "x::UUID"), ("of_json", "x"):
            again = f"CREATE OR REPLACE TABLE {name} AS SELECT {value} AS x FROM {name}"
            db.submit(again, allow_stale=True).result(60)
            assert stale(f"FROM {name}") == ""
        count = db.submit(f"SELECT count(*) FROM of_uuid WHERE x = '{ID.upper()}'").result(60)
        assert count[0].to_pylist() == [1]
