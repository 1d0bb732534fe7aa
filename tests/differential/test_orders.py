from itertools import product

import duckdb
import pyarrow as pa
import pytest

from tests.differential.orders import Orders, is_allowed


@pytest.mark.parametrize("listed", ["abcd", "abacd", "abcdabcd", "abcdcba", "aabdbcca", "dabacd"])
def test_just_the_orders_that_some_choice_of_places_gives_are_allowed(listed):
    places = [[place for place, each in enumerate(listed) if each == row] for row in "abcd"]
    orders = [[listed[place] for place in sorted(choice)] for choice in product(*places)]
    for offset, count in product(range(4), range(1, 5)):
        allowed = [order[offset : offset + count] for order in orders]
        for rows in map(list, product("abcdx", repeat=count)):
            assert is_allowed(rows, list(listed), offset) == (rows in allowed), (rows, offset)


def test_an_open_order_excuses_nothing_else():
    orders = Orders("FROM (VALUES (7, 1), (8, 2), (7, 3), (9, 4)) ORDER BY 2", 0)

    def is_faulted(**columns) -> bool:
        truth = pa.table({"x": [7, 8, 9]})
        return bool(orders.difference(duckdb.connect(), pa.table(columns), truth))

    assert not is_faulted(x=[8, 7, 9])
    assert is_faulted(x=[8, 9, 7])
    assert is_faulted(x=[7, 8])
    assert is_faulted(y=[7, 8, 9])
    assert is_faulted(x=pa.array([7, 8, 9], pa.int8()))
