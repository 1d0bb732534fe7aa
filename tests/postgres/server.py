"""A real PostgreSQL, on a socket in a folder of its own. Its text is sorted by bytes."""

import os
import shutil
import signal
import subprocess
import tempfile
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import psycopg

from tests.waiting import eventually

FOLDERS = [os.environ["PATH"], *map(str, Path("/usr/lib/postgresql").glob("*/bin"))]
INITDB = shutil.which("initdb", path=os.pathsep.join(FOLDERS))


@contextmanager
def real_postgres():
    account = {"user": "nobody"} if os.geteuid() == 0 else {}  # it refuses to run as root
    quietly = account | {"cwd": "/", "stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    with tempfile.TemporaryDirectory() as folder:
        if account:
            shutil.chown(folder, **account)
        locale = "--encoding=UTF8", "--locale=C", "--lc-ctype=C.UTF-8"
        subprocess.run([INITDB, "-N", "-U", "postgres", *locale, folder], check=True, **quietly)
        program = Path(INITDB).resolve().with_name("postgres")
        command = [program, "-D", folder, "-k", folder, "-h", "", "-F", "-c", "jit=off"]

        connect = partial(psycopg.connect, host=folder, user="postgres", autocommit=True)

        def is_up():
            with suppress(psycopg.OperationalError), connect():
                return True

        with subprocess.Popen(command, **quietly) as server:
            try:
                eventually(is_up)
                with connect() as connection:
                    yield connection
            finally:
                server.send_signal(signal.SIGINT)
