"""The differential test of cost: `python -m tests.differential.growing`.

Windows and subqueries run over tables so long that a cost which grows with the square of the rows
stands out. By each route, a query may take only so many times the CPU that DuckDB takes.
"""

import random
import signal
import sys
import time
from collections.abc import Iterator
from multiprocessing import get_context
from pathlib import Path
from tempfile import TemporaryDirectory

import click
import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

from foresum.model.errors import QueryError
from tests.compiler.runner import Runner
from tests.differential.forms import Former
from tests.differential.joining import random_tables
from tests.sql.desk import Desk

ROWS = 60_000
FACTOR, SLACK = 30, 8.0
"""Ours may take so many times DuckDB's seconds, and so many more."""
QUICK = 0.5
"""A query that takes DuckDB more seconds is passed over."""


class Grower(Former):
    """Each query has one window or correlated subquery, and gives one row."""

    def aggregate(self) -> tuple[str, str]:
        """A list of each frame's rows would itself grow with their square."""
        while "(DISTINCT b" in (made := super().aggregate())[1] or "s[1]" in made[1]:
            pass
        return made

    def ask(self) -> str:
        self.key, self.is_open = "a", True
        no, name = self.pick("", "NOT"), self.pick(*"asd")
        own = f"(SELECT r.{name} FROM visits r WHERE l.b = r.b)"
        tests = f"l.{name} {no} IN {own}", f"l.{name} > ALL {own}", f"{no} EXISTS {own}"
        frame = self.pick("", "", "ORDER BY b", "ORDER BY b, t ROWS UNBOUNDED PRECEDING")
        running = f"{self.aggregate()[1]} OVER ({self.partition()} {frame})"
        value = self.pick(self.pick(*tests), self.window_call(None)[1], running, running)
        return f"SELECT count(v) FROM (SELECT {value} AS v FROM visits l)"


def _visits(seed: int) -> pa.Table:
    """Column `b` is an id that a few rows share. The others have few values."""
    rng, few = random.Random(seed), pa.concat_tables(random_tables(seed)[0]["visits"])
    columns = {n: few[n].take(rng.choices(range(len(few)), k=ROWS)) for n in few.column_names}
    return pa.table(columns | {"b": rng.choices(range(ROWS // 3), k=ROWS)})


def _ask_from(seed: int, queries: list[str], place, is_ours) -> None:
    """The kernel ends this process once a query has had its CPU."""
    visits, duck = _visits(seed), duckdb.connect(config={"threads": 1, "memory_limit": "1GB"})
    duck.register("visits", visits)
    with TemporaryDirectory() as folder:
        pq.write_table(visits[:1], Path(folder, "0.parquet"))
        whole = Desk({"unread": Path(folder)}, {"visits": visits})
    fragments = Runner({"visits": [visits]}, {})
    while place.value < len(queries):
        sql, began, is_ours.value = queries[place.value], time.process_time(), False
        signal.setitimer(signal.ITIMER_PROF, QUICK)
        try:
            duck.sql(sql).fetchall()
        except duckdb.Error:
            return
        allowed, is_ours.value = SLACK + FACTOR * (time.process_time() - began), True
        for answer in (whole.answer, lambda sql: fragments.answer(sql, 1)):
            signal.setitimer(signal.ITIMER_PROF, allowed)
            try:
                answer(sql)
            except QueryError as error:
                if not error.is_unsupported:
                    raise
        place.value += 1


def run_round(seed: int, count: int) -> Iterator[tuple[str, bool]]:
    """Gives each query that was cut short or failed, and whether the fault is ours."""
    grower, context = Grower(seed), get_context("spawn")
    queries = [grower.ask() for _ in range(count)]
    place, is_ours = context.RawValue("i"), context.RawValue("b")
    while place.value < count:
        process = context.Process(target=_ask_from, args=(seed, queries, place, is_ours))
        process.start()
        process.join()
        if place.value < count:
            yield queries[place.value], bool(is_ours.value)
            place.value += 1


@click.command(context_settings={"show_default": True})
@click.option("--queries", default=100)
@click.option("--seed", default=0)
def main(queries: int, seed: int) -> None:
    slow = 0
    for sql, is_ours in run_round(seed, queries):
        slow += is_ours
        click.echo(f"{f'seed {seed}' if is_ours else 'passed over'}: {sql}")
    click.echo(f"{queries} asked, {slow} too slow")
    sys.exit(slow > 0)


if __name__ == "__main__":
    main()
