"""No part of a grant, a revoke or a table's privacy is dropped in silence."""

import pyarrow as pa
import pytest

ROWS = pa.table({"n": [1], "m": [1], "email": ["a"], "phone": ["5"]})


@pytest.mark.parametrize(
    "words", ["--without email --without phone", "--columns n --columns m", "--columns n,m"]
)
def test_the_command_takes_every_list_of_columns(secured, name, words):
    table = secured.root.upload(name, ROWS)
    done = secured.command(secured.root_token, "tables", "grant", name, "bob", *words.split())
    assert done.exit_code == 0, done.output
    assert [grant.columns for grant in secured.root.table(table.name).info.grants] == [("n", "m")]


def test_the_command_takes_every_group(secured, name):
    secured.root.upload(name, ROWS)
    for verb, groups, left in ("grant", "abc", "abc"), ("revoke", "ab", "c"):
        words = [word for group in groups for word in ("--group", group)]
        assert secured.command(secured.root_token, "tables", verb, name, *words).exit_code == 0
        assert sorted(grant.group for grant in secured.root.table(name).info.grants) == [*left]


def test_an_option_in_the_query_is_refused_where_it_belongs_in_the_body(secured, name, ad_log):
    secured.root.upload(name, ROWS)
    for method, path, body in [
        ("PUT", f"{name}_files?private=true", {"source": str(ad_log), "samples": False}),
        ("PATCH", f"{name}?private=true", {}),
        ("PUT", f"{name}/readers/bob?columns=n", None),
        ("PUT", f"{name}/groups/all?without=email", None),
    ]:
        reply = secured.http(secured.root_token, method, f"/v1/tables/{path}", json=body)
        assert reply.status == 400 and b"body" in reply.data
    assert not secured.root.table(name).info.grants
