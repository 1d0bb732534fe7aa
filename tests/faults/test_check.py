"""The checker passes the record of a sound cluster, and fails it once it is tampered with."""

import shutil
import threading
from collections import Counter
from collections.abc import Callable
from pathlib import Path

import duckdb
import msgspec
import pyarrow as pa
import pytest
from click.testing import CliRunner

import foresum
from faults import beside
from faults.__main__ import main
from faults.auditing import unrecorded
from faults.changes import OWN, SHARED
from faults.check import _Changing, _Job, _unwarned, check
from faults.oracle import Oracle
from faults.queries import QUERIES
from faults.record import (
    AuditLog,
    Backup,
    Call,
    Edition,
    Mishap,
    Record,
    Restore,
    TableCall,
    Witnessed,
)


@pytest.fixture(scope="module")
def sound(chunks: Path, tmp_path_factory: pytest.TempPathFactory) -> Path:
    out = tmp_path_factory.mktemp("sound")
    with foresum.LocalCluster(workers=2) as cluster:
        words = ["watch", "--url", cluster.url, "--data", str(chunks), "--out", str(out)]
        result = CliRunner().invoke(main, [*words, "--jobs", "4", "--seconds", "1"])
    assert result.exit_code == 0, result.output
    return out


@pytest.fixture(scope="module")
def oracle(chunks: Path) -> Oracle:
    return Oracle(chunks)


def last(calls: list[Call], op: str) -> Call:
    return next(call for call in reversed(calls) if call.op == op)


def step_back(calls: list[Call]) -> None:
    last(calls, "status").version = 0


def skip_the_last_version(calls: list[Call]) -> None:
    calls.remove(last(calls, "stream"))


def change_a_snapshot(calls: list[Call]) -> None:
    last(calls, "read").glance = "another"


def lose_a_snapshot(calls: list[Call]) -> None:
    read = last(calls, "read")
    read.error, read.version = "Unavailable", None


def lose_a_job(calls: list[Call]) -> None:
    last(calls, "list").jobs.popitem()


def make_a_job_twice(calls: list[Call]) -> None:
    jobs = last(calls, "list").jobs
    jobs["twin"] = next(iter(jobs.values()))


def leave_a_job_running(calls: list[Call]) -> None:
    last(calls, "status").state = "running"


def fail_a_job(calls: list[Call]) -> None:
    last(calls, "status").state = "failed"


def cancel_unasked(calls: list[Call]) -> None:
    last(calls, "status").state = "cancelled"


def ignore_a_cancel(calls: list[Call]) -> None:
    calls.append(msgspec.structs.replace(last(calls, "status"), op="cancel", state="running"))


def go_on_after_a_cancel(calls: list[Call]) -> None:
    status = last(calls, "status")
    early = {"sent": 0.0, "received": 0.0, "last": False, "version": 0}
    calls.append(msgspec.structs.replace(status, op="cancel", state="cancelled", **early))


@pytest.mark.parametrize(
    ("tamper", "promise"),
    [
        (step_back, "versions_rise"),
        (skip_the_last_version, "versions_rise"),
        (change_a_snapshot, "durable"),
        (lose_a_snapshot, "durable"),
        (lose_a_job, "durable"),
        (make_a_job_twice, "one_job"),
        (leave_a_job_running, "recovers"),
        (fail_a_job, "recovers"),
        (cancel_unasked, "recovers"),
        (ignore_a_cancel, "cancels"),
        (go_on_after_a_cancel, "cancels"),
    ],
)
def test_a_tampered_record_is_caught(
    sound: Path, oracle: Oracle, tmp_path: Path, tamper: Callable[[list[Call]], None], promise: str
) -> None:
    record = Record(shutil.copytree(sound, tmp_path / "copy"))
    calls = [event for event in record.events() if isinstance(event, Call)]
    tamper(calls)
    record.path.write_bytes(msgspec.json.Encoder().encode_lines(calls))
    assert promise in check(record, oracle).broken


def test_a_node_that_exits_by_itself_fails_a_run(
    sound: Path, oracle: Oracle, tmp_path: Path
) -> None:
    record = Record(shutil.copytree(sound, tmp_path / "copy"))
    record.add(Mishap("exited", "c1", 0.0))
    assert list(check(record, oracle).broken) == ["recovers"]


@pytest.mark.parametrize(
    ("tamper", "promises"),
    [(len, []), (lose_a_job, ["durable"]), (change_a_snapshot, ["durable"])],
)
def test_what_a_restore_loses_is_caught(
    sound: Path,
    oracle: Oracle,
    tmp_path: Path,
    tamper: Callable[[list[Call]], object],
    promises: list[str],
) -> None:
    record = Record(shutil.copytree(sound, tmp_path / "copy"))
    again = [event for event in record.events() if isinstance(event, Call) and event.last]
    now = max(call.received for call in again) + 1
    for call in again:
        call.sent = call.received = now + 3
    tamper(again)
    for event in (Backup("b", now, now + 1, left=["b"]), Restore("b", now + 2), *again):
        record.add(event)
    broken = check(record, oracle).broken
    assert list(broken) == promises
    assert all(text.startswith("b restored: ") for texts in broken.values() for text in texts)


def test_a_client_that_raises_or_hangs_fails_a_run(
    sound: Path, oracle: Oracle, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    record, freed = Record(shutil.copytree(sound, tmp_path / "copy")), threading.Event()
    with beside.beside(record, {"the divider": lambda _: print(1 / 0)}):
        pass
    monkeypatch.setattr(beside, "PATIENCE", 0)
    with beside.beside(record, {"the purger": lambda _: print(freed.wait())}):
        pass
    freed.set()
    raised, hung = check(record, oracle).broken["recovers"]
    assert "ZeroDivisionError" in raised
    assert "the purger: failed it has not ended" in hung


@pytest.mark.parametrize("lost", range(4))
def test_a_lost_audit_record_is_caught(lost: int) -> None:
    calls = [
        Call("submit", "ann", "python", 0, job="j"),
        TableCall("upload", "t", 0),
        Witnessed("read", "a", "j"),
        Witnessed("cancel_job", "b", "j", error="Denied"),
        Witnessed("read", "c", "j", error="Silence"),
    ]
    records = [("query", "ok", "ann", "j"), ("upload_table", "ok", "ann", "t")]
    records += [("read", "ok", "a", "j"), ("cancel_job", "denied", "b", "j")]
    assert list(unrecorded([*calls, AuditLog("c1", 0, records=records)])) == []
    del records[lost]
    assert len(list(unrecorded([*calls, AuditLog("c1", 0, records=records)]))) == 1


def test_chunk_lists_must_be_complete_and_pruning_true(oracle: Oracle) -> None:
    def audit(scanned: list[str], pruned: list[str]) -> str:
        lists = {"scanned": scanned, "sampled": [], "pruned": pruned, "unread": []}
        return " ".join(oracle.audit_chunks("total", lists, exact=True))

    first, *rest = oracle.chunks
    assert audit([first, *rest], []) == ""
    assert "once" in audit(rest, [])
    assert "once" in audit([first, first, *rest], [])
    assert "pruned" in audit(rest, [first])


def test_a_ready_snapshot_must_have_narrow_bounds_around_its_values(oracle: Oracle) -> None:
    def audit(low: float | None, high: float) -> str:
        cells = {"values.sales": [100.0], "low.sales": [low], "high.sales": [high]}
        rows = pa.table(cells, pa.schema(dict.fromkeys(cells, pa.float64())))
        return " ".join(
            oracle.audit_bounds("sales", rows.append_column("headline", [[True]]), 0.02)
        )

    assert audit(99, 101) == ""
    assert "outside" in audit(100.5, 101)
    assert "not within" in audit(99, 103)
    assert "not within" in audit(None, 101)
    assert "not a number" in audit(99, float("nan"))


def test_a_ready_value_must_be_near_the_truth(chunks: Path, oracle: Oracle) -> None:
    events = duckdb.read_parquet(f"{chunks}/*.parquet")
    truth = events.query("events", QUERIES["total"].sql("events")).to_arrow_table().to_pylist()[0]

    def audit(factor: float, headline: bool = True) -> str:
        cells = {f"values.{name}": [float(value) * factor] for name, value in truth.items()}
        rows = pa.table(cells | {"headline": [headline]})
        return " ".join(oracle.audit_ready("total", rows, 0.02))

    assert audit(1.03) == ""
    assert "far from" in audit(1.1)
    assert "no headline" in audit(1, headline=False)


def test_the_bounds_of_an_extreme_must_hold_it(oracle: Oracle) -> None:
    def audit(low: float, high: float | None) -> str:
        cells = {"low.worst": [low], "high.worst": pa.array([high], pa.float64())}
        return " ".join(oracle.audit_extremes("total", pa.table(cells)))

    assert audit(0, None) == audit(0, 1e9) == ""
    assert "outside its bounds" in audit(0, 1)
    assert "outside its bounds" in audit(1e9, None)


def test_a_later_version_must_keep_the_scanned_chunks(
    sound: Path, oracle: Oracle, tmp_path: Path
) -> None:
    record = Record(shutil.copytree(sound, tmp_path / "copy"))
    reads = [e for e in record.events() if isinstance(e, Call) and e.whole and e.last]
    whole = record.content(reads[-1].whole)
    lists = record.content(whole["chunks"])
    lists["unread"].append(lists["scanned"].pop())
    fewer = record._keep(whole | {"chunks": record._keep(lists)})
    record.add(msgspec.structs.replace(reads[-1], asked=10_000, version=10_000, whole=fewer))
    assert "lacks chunks that were scanned" in " ".join(
        check(record, oracle).broken["versions_rise"]
    )


def test_a_move_that_would_warn_no_client_is_caught(
    sound: Path, oracle: Oracle, tmp_path: Path
) -> None:
    record = Record(shutil.copytree(sound, tmp_path / "copy"))
    events = record.events()
    for call in (event for event in events if isinstance(event, Call) and event.whole):
        call.whole = record._keep(record.content(call.whole) | {"moves": 1, "rehomed": 1})
    record.path.write_bytes(msgspec.json.Encoder().encode_lines(events))
    assert list(check(record, oracle).broken) == ["stale"]


@pytest.mark.parametrize(
    ("moves", "rehomed", "change", "finding"),
    [
        (1, 1, {}, ""),
        (2, 2, {}, ""),
        (1, 1, {"table_version": "new"}, "version or staleness changed"),
        (2, 2, {"table_version": "new"}, "version or staleness changed"),
        (1, 1, {"stale": ["it is"]}, "version or staleness changed"),
        (1, 1, {"chunks": {"scanned": ["a"], "sampled": []}}, "lists other chunks"),
        (1, 1, {"chunks": {"scanned": ["b"], "sampled": ["a"]}}, "lacks chunks"),
        (1, 2, {}, "no snapshot from before"),
        (2, 1, {"table_version": "new"}, ""),  # the first of its two moves warns
    ],
)
def test_a_move_that_warns_no_client_must_void_nothing(
    tmp_path: Path, moves: int, rehomed: int, change: dict[str, object], finding: str
) -> None:
    (record := Record(tmp_path)).begin()
    first = {"table_version": "old", "stale": [], "moves": 0, "rehomed": 0}
    first["chunks"] = {"scanned": ["a"], "unread": ["b"]}
    second = first | {"moves": moves, "rehomed": rehomed}
    second |= {"chunks": {"scanned": ["a"], "sampled": ["b"]}} | change
    request = {"query": "total", "error": 0.02, "reuse": False, "sql": QUERIES["total"].sql("t")}
    submit, reads = Call("submit", "analyst", "python", 0.0, request=request), []
    for version, whole in enumerate([first, second], 1):
        name = record._keep(whole | {"chunks": record._keep(whole["chunks"])})
        reads.append(Call("read", "analyst", "python", version, version=version, whole=name))
    found = [text for _, text in _unwarned(_Job("job", submit, reads), record)]
    assert len(found) == bool(finding) and all(finding in text for text in found)


@pytest.mark.parametrize("table", [SHARED, OWN])
@pytest.mark.parametrize(
    ("moved_at", "moves", "finding"),
    [(5, 1, ""), (5, 0, "does not say that it has moved"), (2, 1, "went from edition 0 to 0")],
)
def test_a_move_must_be_stated_and_follow_a_loss(
    sound: Path, chunks: Path, tmp_path: Path, table: str, moved_at: int, moves: int, finding: str
) -> None:
    """A file is removed at time 3, and is back at 4."""
    record, files = (
        Record(shutil.copytree(sound, tmp_path / "copy")),
        sorted(chunks.glob("*.parq*")),
    )
    editions = [Edition(n, files[0].name, at, at, table=table) for n, at in enumerate([0, 3, 4])]
    for edition in editions:
        (folder := record.edition(table, edition.number)).mkdir(parents=True)
        for file in files[edition.number % 2 :]:
            (folder / file.name).symlink_to(file)
    calls = [event for event in record.events() if isinstance(event, Call)]
    read = next(call for call in calls if call.whole and record.content(call.whole)["exact"])
    submit = next(call for call in calls if (call.op, call.job) == ("submit", read.job))

    def snapshot(version: int, at: int, moves: int) -> Call:
        header = {
            "table_version": str(version),
            "moves": moves,
            "rehomed": moves,
            "stale": ["it is"],
        }
        whole = record._keep(record.content(read.whole) | header)
        return msgspec.structs.replace(read, version=version, sent=at, received=at, whole=whole)

    job = _Job(read.job, submit, [snapshot(1, 1, 0), snapshot(2, moved_at, moves)])
    found = _Changing(record, table, editions).audit(job, Counter())
    stale = [text for promise, text in found if promise == "stale"]
    assert len(stale) == bool(finding) and all(finding in text for text in stale)
