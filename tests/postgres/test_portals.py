"""Portals that are fetched a piece at a time, spoken to in the protocol's own messages."""

import socket
import struct
import time
from contextlib import suppress

import pyarrow as pa
import pytest

import foresum
from foresum.gateway.postgres.messages import message
from foresum.gateway.queries import RECHECK_SECONDS

SYNC = message(b"S")


class Wire:
    def __init__(self, cluster, user):
        self.socket = socket.socket()
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        self.socket.connect(("127.0.0.1", cluster.config.coordinators[0].port))
        self.file = self.socket.makefile("rb")
        self.ask(message(b"", struct.pack("!I", 3 << 16), "user", user, ""))

    def replies(self):
        while head := self.file.read(5):
            self.file.read(int.from_bytes(head[1:]) - 4)
            yield (letter := head[:1].decode())
            if letter == "Z":
                return

    def ask(self, *messages):
        """The letters of the replies."""
        self.socket.sendall(b"".join(messages))
        return "".join(self.replies())

    def open(self, sql):
        self.ask(message(b"Q", "BEGIN; SAVEPOINT a"))
        return self.ask(message(b"P", "", sql, bytes(2)), message(b"B", "p", "", bytes(6)), SYNC)


def fetch(rows):
    return message(b"E", "p", struct.pack("!i", rows)) + SYNC


@pytest.fixture
def owner(shared_cluster):
    with foresum.connect(shared_cluster.url, "olga") as db:
        table = db.upload("olgas", pa.table({"x": range(100_000)}))
        db.grant("olgas", "bob")
        yield db
        table.drop()


@pytest.fixture
def wire(shared_cluster):
    wire = Wire(shared_cluster, "bob")
    with wire.socket, wire.file:
        yield wire


def test_a_revoke_ends_a_portal_and_it_never_seems_whole(owner, wire):
    wire.open("FROM olgas")
    assert wire.ask(fetch(2)) == "DDsZ"
    owner.revoke("olgas", "bob")
    assert [wire.ask(fetch(2)) for _ in range(2)] == ["EZ"] * 2
    owner.grant("olgas", "bob")
    assert wire.ask(message(b"Q", "ROLLBACK TO a")) == "CZ"
    assert wire.ask(fetch(0)) == "EZ"


def test_a_revoke_cuts_off_rows_that_are_being_sent(owner, wire):
    wire.open("SELECT x, md5(x::TEXT) || repeat('-', 400) FROM olgas")
    wire.socket.sendall(fetch(0))
    replies = wire.replies()
    letters = [next(replies)]
    owner.revoke("olgas", "bob")
    time.sleep(RECHECK_SECONDS)
    with suppress(ConnectionError):
        letters += replies
    assert "C" not in letters and 0 < len(letters) < 25_000


def test_a_portal_carries_out_its_statement_once(shared_cluster, wire):
    with foresum.connect(shared_cluster.url, "bob") as db:
        wire.open("DROP TABLE IF EXISTS bobs")
        assert wire.ask(fetch(0)) == "CZ"
        table = db.upload("bobs", pa.table({"x": [1]}))
        assert wire.ask(fetch(0)) == "CZ"
        assert db.submit("FROM bobs").result().num_rows == 1
        table.drop()


@pytest.mark.parametrize(
    ("sql", "oid"),
    [
        ("SELECT $1 + 1", 23),
        ("SELECT $1::int + 1", 0),
        ("SELECT count(*)::INTEGER + $1 FROM events", 20),
        ("SELECT count(*)::INTEGER + $1 FROM events", 701),
    ],
)
def test_a_described_statement_takes_any_value_of_its_parameter(wire, sql, oid):
    parse = message(b"P", "s", sql, struct.pack("!HI", 1, oid))
    assert wire.ask(parse, message(b"D", b"S", "s"), SYNC) == "1tTZ"
    for value in (b"\0\0\0\1" + b"2", b"\xff" * 4, b"\0\0\0\1" + b"7"):
        bind = message(b"B", "p", "s", struct.pack("!HH", 0, 1), value, bytes(2))
        assert wire.ask(bind, fetch(0)) == "2DCZ"


@pytest.mark.parametrize("names", [('"spend EUR"', '"spend USD"'), ('"sum(a)"', '"sum(b)"')])
def test_a_statement_with_a_parameter_fails_once_its_column_has_another_name(wire, names):
    def define(name):
        view = f"CREATE OR REPLACE VIEW relabelled AS SELECT count(*) AS {name} FROM events"
        assert "E" not in wire.ask(message(b"Q", view))

    define(names[0])
    parse = message(b"P", "s", "SELECT *, $1 FROM relabelled", struct.pack("!HI", 1, 23))
    bind = message(b"B", "p", "s", struct.pack("!HH", 0, 1), b"\0\0\0\1" + b"2", bytes(2))
    assert wire.ask(parse, message(b"D", b"S", "s"), SYNC) == "1tTZ"
    assert wire.ask(bind, fetch(0)) == "2DCZ"
    define(names[1])
    replies = wire.ask(bind, fetch(0))
    wire.ask(message(b"Q", "DROP VIEW relabelled"))
    assert replies == "2EZ"
