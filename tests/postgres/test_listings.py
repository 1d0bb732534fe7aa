"""What a query of the catalog costs a gateway."""

import asyncio

import pytest

from foresum.gateway import listings
from foresum.gateway.postgres import catalog


@pytest.mark.parametrize(
    ("sql", "without_temporary", "with_temporary"),
    [
        ("SELECT oid, format_type(oid, -1) FROM pg_type WHERE typname = 'hstore'", False, False),
        ("SELECT current_setting('timezone') FROM pg_settings, pg_database", False, False),
        ("FROM pg_type t JOIN pg_namespace n ON n.oid = t.typnamespace", False, True),
        ("SELECT pg_my_temp_schema() FROM pg_roles", False, True),
        ('FROM "PG_Views"', True, True),
        ("FROM pg_attribute", True, True),
        ("FROM information_schema_tables", True, True),
        ("SELECT to_regclass('t')", True, True),
        ("SELECT pg_relation_size(1) FROM pg_type", True, True),
        ("SELECT pg_get_viewdef(1) FROM pg_type", True, True),
        ("SELECT pg_table_is_visible(1) FROM pg_type", True, True),
    ],
)
def test_tables_are_listed_only_for_what_rests_on_them(sql, without_temporary, with_temporary):
    assert catalog.lists_tables(sql, False) == without_temporary
    assert catalog.lists_tables(sql, True) == with_temporary


def test_a_temporary_schema_is_still_shown(pg):
    shown = "SELECT count(*) FROM pg_namespace WHERE nspname = 'pg_temp'"
    assert pg.execute(shown).fetchone() == (0,)
    pg.execute("CREATE TEMPORARY TABLE listed AS SELECT 1 AS x")
    assert pg.execute(shown).fetchone() == (1,)


async def test_a_users_burst_holds_up_no_other_user():
    async def list_tables(user):
        async with turns.of(user):
            began.append(user)
            await ended.wait()

    turns, began, ended = listings.ListingTurns(), [], asyncio.Event()
    burst = asyncio.gather(*map(list_tables, ["ann"] * 50 + ["bob", *"0123456789"]))
    await asyncio.sleep(0)
    assert began == ["ann", "ann", "bob", "0", "1", "2"]
    ended.set()
    await burst
    assert len(began) == 61
