import signal
import threading

import pytest
import urllib3
from click.testing import CliRunner

import foresum
from foresum.cli import Commands


@pytest.fixture
def press_ctrl_c():
    before = signal.signal(signal.SIGINT, signal.default_int_handler)
    yield lambda: signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
    signal.signal(signal.SIGINT, before)


def test_ctrl_c_is_not_lost_while_a_call_discards_the_last_response(
    scripted, monkeypatch, press_ctrl_c
):
    class Response:
        def __del__(self):
            press_ctrl_c()

    def urlopen(*arguments, **options):
        Response()
        return real(*arguments, **options)

    real, server = urllib3.HTTPConnectionPool.urlopen, scripted(lambda _: (200, b"[]"))
    with foresum.connect(f"http://{server.address}") as db:
        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            patch.setattr(urllib3.HTTPConnectionPool, "urlopen", urlopen)
            db.tables()
        assert db.tables() == []


def test_ctrl_c_during_a_submit_cancels_its_job(db, monkeypatch, press_ctrl_c):
    def urlopen(pool, method, path, *arguments, **options):
        response = real(pool, method, path, *arguments, **options)
        if method == "PUT" and not ids:
            ids.append(path.rpartition("/")[2])
            press_ctrl_c()
        return response

    real, ids = urllib3.HTTPConnectionPool.urlopen, []
    monkeypatch.setattr(urllib3.HTTPConnectionPool, "urlopen", urlopen)
    slow = "length(md5(repeat(user_id::VARCHAR, 20000)))"
    with pytest.raises(KeyboardInterrupt):
        db.query(f"SELECT max({slow}) FROM events")
    assert db.job(ids[0]).progress.state == "cancelled"


def test_the_command_ends_on_a_ctrl_c_that_falls_in_a_finalizer(press_ctrl_c):
    class Lock:
        def __del__(self):
            press_ctrl_c()

    commands = Commands()

    @commands.command()
    def work():
        Lock()
        threading.Event().wait(30)

    assert CliRunner().invoke(commands, ["work"]).exit_code == 130
