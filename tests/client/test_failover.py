import itertools
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest
import urllib3

import foresum
from foresum.client import race, transport
from foresum.cluster import ports
from foresum.model.job import Progress, Request
from foresum.model.messages.api import Failure, Health, JobInfo
from tests.waiting import eventually

JOB = 200, msgspec.json.encode(JobInfo("j", "ann", 0.0, Request("SELECT 1"), Progress("c")))
NO_QUORUM = 503, msgspec.json.encode(Failure("Unavailable", "no quorum"))


def connect(*servers, **options):
    return foresum.connect("http://" + ",".join(s.address for s in servers), **options)


@pytest.mark.parametrize("fault", [None, NO_QUORUM, (502, b"<html>")], ids=str)
def test_a_submit_that_one_coordinator_fails_goes_to_another_under_the_same_id(scripted, fault):
    bad, good = scripted(lambda _: fault), scripted(lambda _: JOB)
    with connect(bad, good) as db:
        for _ in range(4):
            db.submit("SELECT 1")
    assert len(bad.calls) == 1, "after one failure it is tried last"
    assert len(bad.health_checks) <= 1
    assert bad.calls[0] in good.calls
    assert len({path for path, _ in good.calls}) == 4


def test_a_submit_leaves_a_silent_coordinator_without_waiting_out_its_silence(
    scripted, monkeypatch
):
    monkeypatch.setattr(transport, "SILENCE", 3600)
    paused, good = scripted(lambda _: None), scripted(lambda _: JOB)
    with connect(paused, good) as db:
        assert [db.submit("SELECT 1").id for _ in range(2)] == ["j", "j"]
    assert (len(paused.calls), len(good.calls)) == (1, 2)


def test_a_process_finds_out_once_for_all_its_calls_that_a_coordinator_is_silent(
    scripted, monkeypatch
):
    def once_all_wait(path):
        if path == "/health":
            eventually(lambda: len(waiting) == 7)
        return JOB

    def is_any_done(futures, seconds):
        if futures[-1] in race._trials.values():
            waiting.append(futures)
        return original(futures, seconds)

    def submit(_):
        with connect(paused, good) as db:
            return db._transport.call("PUT", "/v1/jobs/j", near=0, is_urgent=True).coordinator

    waiting, original = [], race._is_any_done
    monkeypatch.setattr(transport, "SILENCE", 3600)
    monkeypatch.setattr(race, "_is_any_done", is_any_done)
    paused, good = scripted(lambda _: None), scripted(once_all_wait)
    with ThreadPoolExecutor(8) as threads:
        assert list(threads.map(submit, range(8))) == [1] * 8
    assert (len(paused.health_checks), len(good.health_checks)) == (1, 1)
    assert not race._trials


def test_a_slow_submit_is_not_repeated_while_its_coordinator_is_healthy(scripted):
    def answer_after_a_check(path):
        if path == "/health":
            threading.Timer(10 * race.LATE, checked.set).start()
        else:
            checked.wait()
        return JOB

    checked = threading.Event()
    servers = [scripted(answer_after_a_check) for _ in range(2)]
    with connect(*servers) as db:
        db.submit("SELECT 1")
    assert sorted(len(server.calls) for server in servers) == [0, 1]


def test_a_silent_coordinator_is_kept_while_the_other_is_unwell(scripted):
    def own(_):
        return checked.wait() and JOB

    def unwell(_):
        threading.Timer(10 * race.LATE, checked.set).start()
        return NO_QUORUM

    checked = threading.Event()
    servers = scripted(own), scripted(unwell)
    with connect(*servers) as db:
        db._transport.call("PUT", "/v1/jobs/j", near=0, is_urgent=True)
    assert [len(server.calls) for server in servers] == [1, 0]


def test_a_silent_coordinator_is_left_once_the_other_is_well_again(scripted, monkeypatch):
    monkeypatch.setattr(transport, "SILENCE", 30)
    healths = iter([NO_QUORUM, NO_QUORUM])

    def electing(path):
        return next(healths, JOB) if path == "/health" else JOB

    with connect(scripted(lambda _: None), scripted(electing)) as db:
        assert db._transport.call("PUT", "/v1/jobs/j", near=0, is_urgent=True).coordinator == 1
    assert next(healths, None) is None


@pytest.mark.parametrize("second", [None, NO_QUORUM])
def test_a_silent_coordinator_is_left_for_any_that_is_well(scripted, monkeypatch, second):
    def well(path):
        paths.append(path)
        return JOB

    monkeypatch.setattr(transport, "SILENCE", 30)
    paths = []
    with connect(scripted(lambda _: None), scripted(lambda _: second), scripted(well)) as db:
        assert db._transport.call("PUT", "/v1/jobs/j", near=0, is_urgent=True).coordinator == 2
    assert paths[0] == "/health"
    assert second or paths[:2] == ["/health", "/health"]


def test_a_silent_coordinator_is_kept_while_the_other_is_in_a_crowd(scripted):
    def own(_):
        return checked.wait() and JOB

    def crowded(_):
        threading.Timer(10 * race.LATE, checked.set).start()
        return 200, msgspec.json.encode(Health("c", True, 1, crowded=True))

    checked = threading.Event()
    servers = scripted(own), scripted(crowded)
    with connect(*servers) as db:
        db._transport.call("PUT", "/v1/jobs/j", near=0, is_urgent=True)
    assert [len(server.calls) for server in servers] == [1, 0]


def test_a_coordinator_that_is_stuck_in_a_crowd_is_left_in_the_end(scripted, monkeypatch):
    def crowded(path):
        health = msgspec.json.encode(Health("c", True, 1, crowded=True))
        return (200, health) if path == "/health" else JOB

    monkeypatch.setattr(transport, "SILENCE", 0.2)
    with connect(scripted(lambda _: None), scripted(crowded)) as db:
        assert db._transport.call("PUT", "/v1/jobs/j", near=0, is_urgent=True).coordinator == 1


@pytest.fixture
def in_a_crowd(monkeypatch):
    monkeypatch.setattr(transport.crowds, "is_crowded", lambda _: True)
    monkeypatch.setattr(transport, "SILENCE", 3600)
    monkeypatch.setattr(race, "CROWD_LATE", 0.01)


def bereaved(path):
    health = msgspec.json.encode(Health("c", True, 1, crowded=True, unfit=1))
    return (200, health) if path == "/health" else JOB


def test_a_crowd_leaves_a_coordinator_that_is_given_up_for_any_other(
    scripted, in_a_crowd, monkeypatch
):
    monkeypatch.setattr(race, "CROWD_PROBE", 0.01)
    with connect(scripted(lambda _: None), scripted(bereaved), scripted(bereaved)) as db:
        chosen = set()
        for _ in range(40):
            db._transport._shunned_until[0] = 0.0
            chosen.add(db._transport.call("PUT", "/v1/jobs/j", near=0, is_urgent=True).coordinator)
    assert chosen == {1, 2}


def test_a_crowd_keeps_a_late_coordinator_though_a_third_is_lost(scripted, in_a_crowd, monkeypatch):
    def late(path):
        if path == "/health":
            checks.release()
            return bereaved(path)
        return checks.acquire() and checks.acquire() and JOB

    monkeypatch.setattr(race, "CROWD_PROBE", 3600)
    checks = threading.Semaphore(0)
    with connect(scripted(late), scripted(bereaved)) as db:
        assert db._transport.call("PUT", "/v1/jobs/j", near=0, is_urgent=True).coordinator == 0


def test_submits_are_spread_over_the_coordinators(scripted, monkeypatch):
    monkeypatch.setattr(race, "LATE", 3600)
    servers = [scripted(lambda _: JOB) for _ in range(3)]
    with connect(*servers) as db:
        for _ in range(9):
            db.submit("SELECT 1")
    assert [len(server.calls) for server in servers] == [3, 3, 3]
    assert not any(server.health_checks for server in servers)


def test_slow_work_is_awaited_under_one_key_however_short_the_timeout(scripted):
    replies = iter([(202, b""), (202, b""), JOB])
    server = scripted(lambda _: next(replies))
    with connect(server, timeout=0) as db:
        assert db.submit("SELECT 1").id == "j"
    assert len(server.calls) == 3
    assert len(set(server.calls)) == 1


def test_a_call_rides_out_a_time_when_no_coordinator_answers(scripted):
    replies = iter([NO_QUORUM] * 5 + [JOB])
    with connect(*(scripted(lambda _: next(replies)) for _ in range(2))) as db:
        assert db.submit("SELECT 1").id == "j"


def test_a_call_gives_up_with_the_last_reason(scripted):
    db = connect(scripted(lambda _: NO_QUORUM), timeout=0.2)
    with pytest.raises(foresum.Unavailable, match="no quorum"):
        db.submit("SELECT 1")


def test_a_url_where_nothing_has_ever_listened_is_given_up_early(monkeypatch):
    monkeypatch.setattr(transport, "WRONG_ADDRESS", 0.1)
    with ports.reserve_any() as hold, pytest.raises(foresum.Unavailable, match="check the URL"):
        foresum.connect(f"http://127.0.0.1:{hold.getsockname()[1]}", timeout=3600).tables()


def test_a_host_that_takes_no_connection_is_given_up_early_however_it_fails(monkeypatch):
    def urlopen(*arguments, **options):
        monkeypatch.setattr(urllib3.HTTPConnectionPool, "urlopen", real)
        raise urllib3.exceptions.ConnectTimeoutError("timed out")

    real = urllib3.HTTPConnectionPool.urlopen
    monkeypatch.setattr(urllib3.HTTPConnectionPool, "urlopen", urlopen)
    monkeypatch.setattr(transport, "WRONG_ADDRESS", 0.1)
    with ports.reserve_any() as hold, pytest.raises(foresum.Unavailable, match="check the URL"):
        foresum.connect(f"http://127.0.0.1:{hold.getsockname()[1]}", timeout=30).tables()


def test_a_coordinator_that_dies_during_the_first_call_is_waited_for(monkeypatch):
    def die():
        with server, server.accept()[0] as call:
            call.recv(1)

    monkeypatch.setattr(transport, "WRONG_ADDRESS", 1.0)
    server = socket.create_server(("127.0.0.1", 0))
    url = f"http://127.0.0.1:{server.getsockname()[1]}"
    threading.Thread(target=die).start()
    with pytest.raises(foresum.Unavailable, match="no coordinator could answer"):
        foresum.connect(url, timeout=2).tables()


def test_several_coordinators_that_may_be_restarting_are_waited_for(monkeypatch):
    monkeypatch.setattr(transport, "WRONG_ADDRESS", 0.0)
    with ports.reserve_any() as one, ports.reserve_any() as other:
        hosts = ",".join(f"127.0.0.1:{hold.getsockname()[1]}" for hold in (one, other))
        with pytest.raises(foresum.Unavailable, match="no coordinator could answer"):
            foresum.connect(f"http://{hosts}", timeout=0.5).tables()


def test_a_refusal_keeps_its_class_and_is_not_retried(scripted):
    server = scripted(lambda _: (429, msgspec.json.encode(Failure("Refused", "too many jobs"))))
    with pytest.raises(foresum.Refused, match="too many jobs"):
        connect(server).submit("SELECT 1")
    assert len(server.calls) == 1


def test_a_closed_connection_says_so(scripted):
    with connect(scripted(lambda _: JOB)) as db:
        job = db.submit("SELECT 1")
    with pytest.raises(foresum.Error, match="closed"):
        job.result()


@pytest.mark.parametrize(
    "options",
    [
        {"error": 2},
        {"confidence": 95},
        {"order": "best"},
        {"headline": 0},
        {"targets": {"x": -1}},
        {"params": [2**128]},
        {"params": [foresum.Typed("INT) + (1", "1")]},
        {"params": [object()]},
    ],
    ids=lambda options: next(iter(options)),
)
def test_a_bad_option_is_refused_before_anything_is_sent(scripted, options):
    server = scripted(lambda _: JOB)
    with pytest.raises(foresum.QueryError, match="bad option"):
        connect(server).submit("SELECT 1", **options)
    assert not server.calls


def test_urls_name_every_coordinator():
    assert transport.parse_url("https://a:1,https://b:2/,c") == (
        "https",
        [("a", 1), ("b", 2), ("c", 7400)],
    )


@pytest.mark.parametrize("url", [None, "a:7400", "ftp://a", "http://", "http://a:port"])
def test_a_bad_url_is_refused(url):
    with pytest.raises(foresum.Error, match="URL"):
        foresum.connect(url)


def test_a_token_is_not_sent_in_the_clear_to_a_host_not_known_for_loopback(scripted):
    with pytest.raises(foresum.Denied, match="https"):
        foresum.connect(f"http://127.1:{scripted(None).server_port}", token="secret")


def overloaded(seconds):
    return 429, msgspec.json.encode(Failure.of(foresum.Overloaded.of("full", seconds)))


def test_a_submit_waits_as_long_as_an_overloaded_cluster_says(scripted, monkeypatch):
    replies, rests = [JOB, overloaded(7), overloaded(2.5)], []
    monkeypatch.setattr(transport.time, "sleep", rests.append)
    with connect(server := scripted(lambda _: replies.pop())) as db:
        assert db.submit("SELECT 1").id == "j"
    assert (rests, len(set(server.calls))) == ([2.5, 7], 1)


@pytest.mark.parametrize(("seconds", "calls"), [(20, 1), (0.1, 3)])
def test_it_gives_up_once_its_retries_would_pass_their_budget(scripted, seconds, calls):
    server = scripted(lambda _: overloaded(seconds))
    with connect(server) as db, pytest.raises(foresum.Overloaded) as refusal:
        db.submit("SELECT 1")
    assert (refusal.value.retry_after, len(server.calls)) == (seconds, calls)


def test_overload_is_no_refusal_of_a_write_that_another_coordinator_may_have(scripted):
    def failing(fault):
        return scripted(lambda path: (200, b"1") if path == "/v1/revision" else fault)

    full = failing((429, msgspec.json.encode(Failure("Overloaded", "Try again in 0.0 s", 0.0))))
    with connect(full) as db, pytest.raises(foresum.Overloaded):
        db.submit("DROP TABLE t")
    with (
        connect(failing(NO_QUORUM), full) as db,
        pytest.raises(foresum.Unavailable, match="may yet take effect"),
    ):
        db.submit("DROP TABLE t")


@pytest.mark.parametrize("kind", ["Overloaded", "Refused"])
def test_nor_is_a_submit_refused_that_another_coordinator_may_have(scripted, kind):
    full = scripted(lambda _: (429, msgspec.json.encode(Failure(kind, "Try again in 0.0 s", 0.0))))
    with connect(full) as db, pytest.raises(foresum.Refused):
        db.submit("SELECT 1")
    with connect(scripted(lambda _: NO_QUORUM), full) as db:
        db._transport._turns = itertools.repeat(0)
        with pytest.raises(foresum.Unavailable, match="may yet take effect") as doubt:
            db.submit("SELECT 1")
    assert full.calls[-1][0] in str(doubt.value)


def test_submits_do_not_queue_behind_one_whose_thread_is_slow_to_start(monkeypatch):
    def start_with_the_other(thread):
        if threading.current_thread() in (threading.main_thread(), other):
            both.wait(timeout=30)
        start(thread)

    both, start, answers = threading.Barrier(2), threading.Thread.start, []
    monkeypatch.setattr(race, "LATE", 3600)
    monkeypatch.setattr(threading.Thread, "start", start_with_the_other)
    other = threading.Thread(target=lambda: answers.append(race.race("c", int, bool, [])))
    start(other)
    answers.append(race.race("c", int, bool, []))
    other.join()
    assert answers == [0, 0]


def test_a_wait_for_samples_gives_up_on_work_that_keeps_failing_slowly(scripted):
    replies = itertools.chain([(202, b""), NO_QUORUM] * 20, itertools.repeat(JOB))
    server = scripted(lambda _: next(replies))
    with connect(server, timeout=0.2) as db, pytest.raises(foresum.Unavailable, match="no quorum"):
        db._transport.call("GET", "/v1/tables/t/sampled")
