"""Changes each kind of source once a second, in ordinary ways and with no fault, under jobs.

The files never give cause for doubt. So the run fails for any answer that is stale, as well as for
one that is of no state that they had from 30 s before its submit on, and for a job that fails or
does not end.
"""

import itertools
import json
import os
import shutil
import sys
import threading
import time
import warnings
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import click
import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import DeltaTable, write_deltalake
from pyiceberg.catalog.sql import SqlCatalog

import foresum
from benchmarks.rig.seaweed import environment, put, seaweed
from faults.beside import PATIENCE
from faults.changes import FRESH_SECONDS
from faults.churn import FILES, ROWS, History, Steps, parquet, rows
from faults.sources import Answer

QUERIES = [
    "SELECT x, count(*) FROM {} GROUP BY x",
    "SELECT x, sqrt(count(*)) FROM {0} a JOIN {0} b USING (x) GROUP BY x",
    "SELECT x, count(*) FROM fixed JOIN {} USING (x) GROUP BY x",
    "SELECT x, max(n) FROM (SELECT x, count(*) OVER (PARTITION BY x) AS n FROM {}) GROUP BY x",
]
"""Each gives the number of rows with each value."""
ENCODERS: dict[str, Callable[[int], bytes]] = {
    "parquet": parquet,
    "csv": lambda value: ("x,y\n" + f"{value},a\n" * ROWS).encode(),
    "jsonl": lambda value: (f'{{"x":{value}}}\n' * ROWS).encode(),
}


class Place(NamedTuple):
    source: str
    add: Callable[[str, int], object]
    """Given a file's name and its value."""
    remove: Callable[[str, int], object]


def _folder(folder: Path, form: str, source: str = "", is_renamed: bool = True) -> Place:
    def add(name: str, value: int) -> None:
        path = folder / f"{name}.{form}"
        (draft := folder / ".draft" if is_renamed else path).write_bytes(ENCODERS[form](value))
        draft.rename(path)

    folder.mkdir(parents=True)
    return Place(source or str(folder), add, lambda name, _: (folder / f"{name}.{form}").unlink())


def _bucket(store: Any, prefix: str, form: str) -> Place:
    return Place(
        f"s3://{prefix}",
        lambda name, value: put(store, f"{prefix}/{name}.{form}", ENCODERS[form](value)),
        lambda name, _: store.delete_file(f"{prefix}/{name}.{form}"),
    )


def _delta(source: str) -> Place:
    return Place(
        source,
        lambda _, value: write_deltalake(source, rows(value), mode="append"),
        lambda _, value: DeltaTable(source).delete(f"x = {value}"),
    )


def _iceberg(folder: Path) -> Place:
    """Its hint is written after each commit, as Hadoop's catalog does."""

    def hint(_: object) -> None:
        name = table.metadata_location.rpartition("/")[2].removesuffix(".metadata.json")
        (draft := root / "metadata/.draft").write_text(name)
        draft.rename(root / "metadata/version-hint.text")

    folder.mkdir()
    catalog = SqlCatalog("lake", uri=f"sqlite:///{folder}/catalog.db", warehouse=folder.as_uri())
    catalog.create_namespace("n")
    table: Any = catalog.create_table("n.t", rows().schema)
    root = Path(table.location().removeprefix("file://"))
    return Place(
        str(root),
        lambda _, value: hint(table.append(rows(value))),
        lambda _, value: hint(table.delete(f"x = {value}")),
    )


def _places(out: Path, own: Path, store: Any) -> dict[str, Callable[[], Place]]:
    places: dict[str, Callable[[], Place]] = {
        "csv_in_place": partial(_folder, out / "in_place", "csv", is_renamed=False),
        "parquet_rewritten": partial(_folder, out / "rewritten", "parquet"),
        "delta": partial(_delta, str(out / "delta")),
        "iceberg": partial(_iceberg, out / "iceberg"),
    }
    places |= {form: partial(_folder, out / form, form) for form in ENCODERS}
    for form in "parquet", "csv":
        places[f"{form}_on_a_worker"] = partial(_folder, own / form, form, f"workers:{form}")
    if store:
        places |= {
            f"{f}_in_s3": partial(_bucket, store, f"logs/{f}", f) for f in ("parquet", "csv")
        }
        places["s3_rewritten"] = partial(_bucket, store, "logs/rewritten", "parquet")
        places["delta_in_s3"] = partial(_delta, "s3://logs/delta")
    return places


def _steps(place: Place, history: History, is_rewritten: bool) -> Steps:
    """The oldest file gives way to a new one, which may take its path."""
    with history.becoming(range(FILES)):
        for value in range(FILES):
            place.add(str(value), value)
    for old in itertools.count():
        yield None
        new = old + FILES
        if not is_rewritten:
            with history.becoming(range(old, new + 1)):
                place.add(str(new), new)
        with history.becoming(range(old + 1, new + 1)):
            place.add(str(old % FILES), new) if is_rewritten else place.remove(str(old), old)


def _ask(db: foresum.Connection, sql: str) -> Answer:
    answer = Answer(time.monotonic())
    try:
        answer.job = (job := db.submit(sql)).id
        snapshot = job.wait_exact(PATIENCE)
        pairs = zip(*snapshot.values.to_pydict().values(), strict=True)
        answer.values = Counter({value: count / ROWS for value, count in pairs})
        answer.stale = "; ".join(snapshot.stale)
    except (foresum.Error, TimeoutError) as error:
        answer.error = f"{type(error).__name__}: {error}"
    answer.received = time.monotonic()
    return answer


def breaches(history: History, answers: list[Answer]) -> Iterator[str]:
    if not answers:
        yield "it was never asked"
    for answer in answers:
        what = f"job {answer.job} at {answer.sent:.1f}"
        if answer.values is None:
            yield f"{what} has no answer: {answer.error}"
        elif answer.stale:
            yield f"{what} is needlessly stale: {answer.stale}"
        elif not history.had(answer.values, answer.sent - FRESH_SECONDS, answer.received):
            yield f"{what} is of no state then: {history.nearest(answer.values)}"


def _run(url: str, name: str, place: Place, seconds: float) -> dict[str, Any]:
    def change() -> None:
        while not ending.wait(1):
            next(steps)

    history, ending, answers = History(), threading.Event(), list[Answer]()
    next(steps := _steps(place, history, name.endswith("rewritten")))
    with foresum.connect(url) as db, ThreadPoolExecutor(1) as pool:
        db.add_table(name, place.source)
        changing, end = pool.submit(change), time.monotonic() + seconds
        try:
            while time.monotonic() < end or len(answers) < len(QUERIES):
                time.sleep(1)
                answers.append(_ask(db, QUERIES[len(answers) % len(QUERIES)].format(name)))
        finally:
            ending.set()
        changing.result()
    longest = round(max(answer.received - answer.sent for answer in answers), 1)
    figures = {"states": len(history.spans), "answers": len(answers), "longest s": longest}
    return figures | {"broken": list(breaches(history, answers))}


@click.command(help=__doc__)
@click.option("--out", type=click.Path(resolve_path=True, path_type=Path), required=True)
@click.option("--seconds", default=600.0, show_default=True)
@click.argument("kinds", nargs=-1)
def main(out: Path, seconds: float, kinds: tuple[str, ...]) -> None:
    warnings.simplefilter("ignore", UserWarning)
    (out / "s3").mkdir(parents=True)
    with ExitStack() as stack:
        store = None
        if shutil.which("weed") and (not kinds or any("s3" in kind for kind in kinds)):
            port, store = stack.enter_context(seaweed(out / "s3"))
            os.environ.pop("AWS_SESSION_TOKEN", None)
            os.environ |= environment(port) | {"AWS_ALLOW_HTTP": "true", "AWS_REGION": "us-east-1"}
            stack.enter_context(store.open_output_stream("logs/held"))  # see `faults.sources`
        cluster = stack.enter_context(foresum.LocalCluster(out / "nodes", workers=2, planners=1))
        with foresum.connect(cluster.url) as db:
            pq.write_table(pa.table({"x": range(200_000)}), out / "fixed.parquet")
            db.add_table("fixed", out / "fixed.parquet", samples=False)
        places = _places(out, cluster.nodes[-1].folder / "chunks", store)
        with ThreadPoolExecutor(len(places)) as pool:
            runs = {
                k: pool.submit(_run, cluster.url, k, places[k](), seconds) for k in kinds or places
            }
        verdict = {kind: run.result() for kind, run in runs.items()}
    (out / "verdict.json").write_text(text := json.dumps(verdict, indent=2))
    click.echo(text)
    sys.exit(any(figures["broken"] for figures in verdict.values()))


if __name__ == "__main__":
    main()
