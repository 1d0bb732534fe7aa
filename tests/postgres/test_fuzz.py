"""Damaged input to each of the protocol's parsers. FORESUM_FUZZ multiplies the rounds."""

import os
import random
import socket
import struct
from contextlib import suppress

import duckdb

import foresum
from foresum.gateway.postgres import types
from foresum.gateway.postgres.messages import message
from foresum.model.codec import encode
from foresum.model.sql.lexing import spell, statements
from foresum.model.sql.parameters import portable

SCALE = int(os.environ.get("FORESUM_FUZZ", "1"))
OPENING = b"\0\3\0\0user\0ann\0options\0-c foresum.error=0.5\0\0"
TALK = [
    (b"P", b"s\0SELECT $1 + 1, $2\0" + struct.pack("!HII", 2, 20, 1007)),
    (b"D", b"Ss\0"),
    (b"B", b"p\0s\0" + struct.pack("!HHHHiqi5sHH", 2, 1, 0, 2, 8, 7, 5, b"{1,2}", 1, 1)),
    (b"D", b"Pp\0"),
    (b"E", b"p\0\0\0\0\1"),
    (b"C", b"Ss\0"),
    (b"S", b""),
    (b"Q", b"BEGIN; SET LOCAL TIME ZONE 'UTC'; RESET foresum.seed; SHOW timezone; END\0"),
    (b"Q", b"SET foresum.headline TO 5; SET statement_timeout = '9s'; DEALLOCATE ALL\0"),
]


def damaged(data, dice):
    data = bytearray(data)
    for _ in range(dice.randint(1, 3)):
        at = dice.randint(0, len(data))
        junk = dice.choice(
            [b"", b"\0", b"\xff" * 4, b"\x7f\xff", dice.randbytes(1), data[:at][-3:]]
        )
        data[at : at + dice.choice([0, len(junk), 1, 4])] = junk
    return bytes(data)


def test_statements_end_where_duckdb_says_they_do():
    dice, db, compared = random.Random(1), duckdb.connect(), 0
    bits = ["'", "''", "E'", "\\", '"', "$$", "$a$", "--", "\n", "/*", "*/", ";", " ", "x", "1"]
    bits += ["; SELECT 1 ", "; SELECT "]
    for _ in range(20_000 * SCALE):
        text = "SELECT " + "".join(dice.choices(bits, k=dice.randint(1, 9)))
        ours = [spell(tokens) for tokens in statements(text)]
        with suppress(duckdb.Error):
            theirs = len(db.extract_statements(text))
            assert len(ours) == theirs, text
            compared += 1
    assert compared > 1000


def test_a_parameter_is_a_value_or_an_error():
    dice, taken = random.Random(2), 0
    numeric, array = (
        struct.pack("!HhHHHH", 2, 0, 0, 2, 1, 5000),
        struct.pack("!7i", 1, 0, 23, 1, 1, 4, 9),
    )
    seeds = [b"1.5e3", b'{1,"2",NULL}', b"\\x00ff", bytes(4), bytes(8), bytes(16), numeric, array]
    for _ in range(30_000 * SCALE):
        oid = dice.choice([*types.BY_OID, *types.BY_ARRAY, 0, 99])
        with suppress(foresum.Error):
            value = types.parameter(oid, damaged(dice.choice(seeds), dice), dice.random() < 0.5)
            taken += bool(encode(portable([value])))
    assert taken > 3000


def test_a_damaged_conversation_is_answered_or_closed(shared_cluster, pg):
    dice, member, rows = random.Random(3), shared_cluster.config.coordinators[0], 0
    for _ in range(300 * SCALE):
        parts = [(b"", OPENING), *TALK]
        victim, is_framed = dice.randrange(len(parts)), dice.random() < 0.85
        if is_framed:
            parts[victim] = parts[victim][0], damaged(parts[victim][1], dice)
        frames = [message(letter, body) for letter, body in parts]
        frames[victim] = frames[victim] if is_framed else damaged(frames[victim], dice)
        heard = b""
        client = socket.create_connection((member.host, member.port), 60)
        with client, suppress(ConnectionError):
            client.sendall(b"".join(frames) + message(b"X"))
            if not is_framed:  # it may be waiting for the rest of a message
                client.shutdown(socket.SHUT_WR)
            while more := client.recv(1 << 16):
                heard += more
        assert b"CXX000" not in heard, (frames[victim], heard[-400:])
        rows += b"SELECT 1\0" in heard or b"s\0\0\0\4" in heard
    assert rows > 30 and pg.execute("SELECT 1").fetchone() == (1,)
