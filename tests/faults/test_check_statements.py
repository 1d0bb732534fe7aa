"""The checks of statements, purges, backups and exits, on made-up records."""

import os
import signal
import sys
from collections import Counter
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from faults import backups, others, purges, statements
from faults.auditing import unrecorded
from faults.cluster import Node, wait_until
from faults.record import AuditLog, Backup, Call, Fault, Look, Purged, Restore, Statement

MAKE, OVERTAKEN = "create table", "t was written by someone else while the query ran"


def write(op, number, at, then="wait", error=""):
    return Statement(op, then, "t", number, at, at + 0.5, f"j{number}", error)


def job(number, at, state, message=""):
    return Look("t", f"j{number}", at, at + 0.5, last=at >= 90, state=state, message=message)


def read(rows, at):
    return Look("t", "", at, at + 0.5, rows=rows)


def findings(events):
    return [text for _, text in statements.judge(events, Counter())]


MADE = [write(MAKE, 1, 0), job(1, 2, "running"), job(1, 5, "exact"), job(1, 90, "exact")]
DROPPED = [write("drop table", 2, 10), job(2, 90, "exact")]
REMADE = [write(MAKE, 2, 10), job(2, 15, "exact"), job(2, 90, "exact")]
CANCELLED = [write(MAKE, 2, 10, "cancel"), job(2, 12, "cancelled"), job(2, 90, "cancelled")]
REFUSED = [write("drop table", 2, 10, "refuse", "QueryError")]
GIVEN_UP = [write("drop table", 2, 10, error="Silence")]


@pytest.mark.parametrize(
    ("events", "right", "wrong"),
    [
        pytest.param(MADE, read(1, 3), read(1, 1), id="before its job says so"),
        pytest.param(MADE, read(0, 3), read(0, 6), id="after its job says so"),
        pytest.param(MADE + DROPPED, read(1, 10), read(1, 11), id="again, over a drop"),
        pytest.param(MADE + REMADE, read(1, 12), read(1, 16), id="over a later write"),
        pytest.param(MADE + CANCELLED, read(1, 95), read(2, 95), id="though cancelled"),
        pytest.param(MADE + REFUSED, read(1, 20), read(0, 20), id="though refused"),
        pytest.param([*MADE, *GIVEN_UP, job(2, 90, "")], read(1, 20), read(0, 20), id="no job"),
        pytest.param(
            [*MADE, *GIVEN_UP, job(2, 90, "exact")],
            read(0, 20),
            read(1, 95),
            id="never",
        ),
        pytest.param(MADE, read(1, 20), read(7, 20), id="unwritten"),
    ],
)
def test_a_statement_that_takes_effect_out_of_turn_is_caught(events, right, wrong):
    assert findings([*events, right]) == []
    assert len(findings([*events, wrong])) == 1


@pytest.mark.parametrize(
    ("events", "finding"),
    [
        ([*MADE, job(1, 7, "running")], "and then not to be"),
        ([*CANCELLED[:2], job(2, 90, "exact")], "several ways"),
        ([write(MAKE, 1, 0), job(1, 90, "")], "has no job in the end"),
        ([write(MAKE, 1, 0), job(1, 90, "running")], "in the end running"),
        ([write(MAKE, 1, 0), job(1, 90, "cancelled")], "in the end cancelled"),
        ([write("drop view", 1, 0, "cancel"), job(1, 90, "cancelled")], "in the end cancelled"),
        ([*MADE, write(MAKE, 2, 10), job(2, 90, "failed", OVERTAKEN)], "in the end failed"),
        ([*REFUSED, job(2, 90, "exact")], "though it was refused"),
        ([write("drop table", 1, 0, "refuse"), job(1, 90, "exact")], "gave no error"),
        ([write(MAKE, 1, 0, error="Internal")], "gave Internal"),
    ],
)
def test_a_statements_job_that_goes_wrong_is_caught(events, finding):
    assert any(finding in text for text in findings(events))


def test_a_table_may_fail_to_be_made_if_its_name_is_written_meanwhile():
    assert findings([write(MAKE, 1, 0), *DROPPED, job(1, 90, "failed", OVERTAKEN)]) == []


@pytest.mark.parametrize("count", range(3))
def test_a_statement_must_be_in_the_audit_log_once(count):
    log = AuditLog("c1", 99, records=[("create_table", "ok", "ann", "t")] * count)
    assert len(findings([*MADE, log])) == (count != 1)


def test_a_cancel_must_be_in_the_audit_log():
    cancel = Call("cancel", "ann", "c1", 0, job="j")
    assert list(unrecorded([cancel, AuditLog("c1", 0)]))
    assert not list(
        unrecorded([cancel, AuditLog("c1", 0, records=[("cancel_job", "ok", "", "j")])])
    )


@pytest.mark.parametrize(
    ("places", "left", "fault", "is_caught"),
    [
        ({}, [], None, False),
        ({}, ["a new backup"], None, True),
        ({"w1": ["packs/1"]}, [], None, True),
        ({"w1": ["packs/1"]}, [], Fault("kill", ["w1"], 15, 16), True),
        ({"w1": ["packs/1"]}, [], Fault("old disk", ["w2"], 15, 16), True),
        ({"w1": ["packs/1"]}, [], Fault("old disk", ["w1"], 5, 6), True),
        ({"w1": ["packs/1"]}, [], Fault("old disk", ["w1"], 15, 16), False),
    ],
)
def test_a_value_that_outlives_its_purge_is_caught(places, left, fault, is_caught):
    events = [Purged(10, 20, 21, {}, places, left), fault]
    assert bool(list(purges.judge(events, Counter()))) == is_caught


@pytest.mark.parametrize(
    ("event", "is_caught"),
    [
        (Backup("b", 0, left=["b"]), False),
        (Backup("b", 0, error="Failed"), False),
        (Backup("b", 0), True),
        (Backup("b", 0, error="Failed", left=["b"]), True),
        (Backup("b", 0, error="Failed", last=True), True),
        (Backup("b", 0, error="Failed", message="Traceback"), True),
        (Restore("b", 0, error="Failed"), True),
    ],
)
def test_a_backup_or_restore_that_goes_wrong_is_caught(event, is_caught):
    assert bool(list(backups.judge([event]))) == is_caught


def test_a_restore_is_held_to_what_was_known_as_its_backup_was_begun():
    during, after = write("drop table", 2, 10), write("drop table", 3, 20)
    own = [*MADE[:3], Backup("b", 10, 12), during, read(0, 11), after]
    restored = [read(1, 30)]
    assert list(backups.histories([*own, Restore("b", 25), *restored])) == [
        ("", own),
        ("b", [*MADE[:3], replace(during, error="Silence"), *restored]),
    ]


def test_a_failed_job_that_no_client_heard_of_is_caught():
    def listed(state):
        request = SimpleNamespace(sql=others.QUERIES["a lookup join"].format("plain"))
        return SimpleNamespace(
            id="j", request=request, progress=SimpleNamespace(state=state, message="")
        )

    found = others.failed([listed("exact"), listed("cancelled"), listed("failed")], ["plain"])
    assert [asked.outcome for asked in found] == ["failed"]


def test_an_exit_is_remembered_after_a_fault_has_restarted_the_node(tmp_path):
    program = "import os, signal; os.environ['EXITS'] or signal.pause()"
    node = Node("n", "", tmp_path, tmp_path / "log", [sys.executable, "-c", program], {"EXITS": ""})
    try:
        node.start()
        node.kill()
        node.start()
        assert not node.unasked_exits()
        node.kill()
        node.start(EXITS="1")
        assert wait_until(lambda: not node.is_running(), 120)
        node.kill()
        node.start()
        assert node.unasked_exits() == [0]
        os.kill(node.pid, signal.SIGKILL)  # as the kernel does for want of memory
        assert wait_until(lambda: not node.is_running(), 120)
        node.kill()
        node.start()
        assert node.unasked_exits() == [0, -signal.SIGKILL]
    finally:
        node.kill()
