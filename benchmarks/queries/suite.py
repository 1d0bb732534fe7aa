"""Run a file of queries on a local cluster and on DuckDB, and compare their answers and times.

Each file or folder in DATA is a table. Where a LIMIT cuts through rows that tie, any of them is
right: each row, with the sort keys that DuckDB has at its place, must be in the uncut answer.
"""

import statistics
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click
import duckdb
import pyarrow as pa

import foresum
from foresum.engine import Engine
from foresum.model.config import Limits
from foresum.sql.syntax.parse import modifier, parse, unparse


@click.command(context_settings={"show_default": True})
@click.argument("data", type=click.Path(exists=True, path_type=Path))
@click.argument("queries", type=click.Path(exists=True, path_type=Path))
@click.option("--workers", default=4, help="And DuckDB's threads.")
@click.option("--runs", default=3, help="Timed, of each, after one that is not.")
@click.option("--only", type=int, multiple=True, help="A query's number, from 1.")
@click.option("--lookup-mb", default=Limits().lookup_mb, help="A larger table is no lookup.")
def main(
    data: Path, queries: Path, workers: int, runs: int, only: tuple[int, ...], lookup_mb: int
) -> None:
    texts = [text for text in queries.read_text().split(";\n") if text.strip()]
    duck, verdicts, ratios = duckdb.connect(config={"threads": workers}), Counter[str](), []
    cluster = foresum.LocalCluster(workers=workers, limits=Limits(lookup_mb=lookup_mb))
    with cluster, foresum.connect(cluster.url) as db:
        for path in sorted(data.absolute().iterdir()):
            db.add_table(path.stem, path).wait()
            duck.read_parquet(str(path / "*" if path.is_dir() else path)).create_view(path.stem)

        def ours(sql: str) -> pa.Table:
            return db.submit(sql, reuse=False).result()

        def theirs(sql: str) -> pa.Table:
            return duck.sql(sql).to_arrow_table()

        for number, sql in enumerate(texts, 1):
            if only and number not in only:
                continue
            try:
                first, found = _timed(ours, sql)
            except foresum.Error as error:
                verdicts["refused"] += 1
                click.echo(f"{number:3} refused  {str(error).splitlines()[0]}")
                continue
            verdict = "right" if _agrees(duck, sql, found, theirs(sql)) else "WRONG"
            pairs = [(_timed(ours, sql)[0], _timed(theirs, sql)[0]) for _ in range(runs)]
            own, other = map(statistics.median, zip(*pairs, strict=True))
            verdicts[verdict] += 1
            ratios.append(own / other)
            times = f"{own:6.3f} s, first {first:6.3f}; DuckDB {other:6.3f}; {own / other:5.1f}x"
            click.echo(f"{number:3} {verdict:8} {len(found):9,} rows  {times}")
    click.echo(f"{dict(verdicts)}; {statistics.geometric_mean(ratios):.2f} times DuckDB's time")


def _timed(ask: Callable[[str], pa.Table], sql: str) -> tuple[float, pa.Table]:
    began = time.perf_counter()
    answer = ask(sql)
    return time.perf_counter() - began, answer


def _agrees(duck: Any, sql: str, found: pa.Table, truth: pa.Table) -> bool:
    """Doubles are compared to seven digits."""
    if found.schema != truth.schema or len(found) != len(truth):
        return False
    if found.equals(truth):
        return True
    query = parse(engine := Engine(), sql)
    sorts = (modifier(query, "ORDER") or {"orders": []})["orders"]
    aliased = {(item["alias"],): item for item in query["select_list"]}
    keys = (sort["expression"] for sort in sorts)
    query["select_list"] += [aliased.get(tuple(x.get("column_names", ())), x) for x in keys]
    cut = duck.sql(unparse(engine, query)).to_arrow_table()
    query["modifiers"] = [each for each in query["modifiers"] if "DISTINCT" in each["type"]]
    names = [f"c{i}" for i in range(cut.num_columns)]
    duck.register("found", pa.table([*found.columns, *cut.columns[found.num_columns :]], names))
    kinds = zip(names, cut.schema.types, strict=True)
    items = ", ".join(name + "::FLOAT" * pa.types.is_floating(kind) for name, kind in kinds)
    whole = f"SELECT {items} FROM ({unparse(engine, query)}) AS whole({', '.join(names)})"
    return not duck.sql(f"SELECT {items} FROM found EXCEPT ALL {whole}").fetchall()


if __name__ == "__main__":
    main()
