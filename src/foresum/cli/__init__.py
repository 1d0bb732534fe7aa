"""The `foresum` command.

The modules that declare commands import only click when loaded. All that is heavy is imported by
the command that needs it, so that help is instant.
"""

import _thread
import errno
import io
import os
import signal
import sys
import threading
import time
import warnings
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any

import click

from foresum.bench.commands import bench, generate
from foresum.cli import (
    groups,
    inspection,
    jobs,
    nodes,
    operations,
    oversight,
    query,
    secrets,
    system,
    tables,
)
from foresum.cli.options import tell_notes
from foresum.model.errors import Error

NO_ROOM = errno.ENOSPC, errno.EDQUOT, errno.EFBIG


@contextmanager
def _keeping_interrupts() -> Iterator[None]:
    """Python drops a Ctrl-C that falls in a finalizer, as of an import's lock. It is sent again."""

    def press_again() -> None:
        time.sleep(0.05)  # or it would fall in the hook
        signal.pthread_kill(threading.main_thread().ident or 0, signal.SIGINT)

    def hook(dropped: "sys.UnraisableHookArgs") -> None:
        if dropped.exc_type is KeyboardInterrupt:
            _thread.start_new_thread(press_again, ())
        else:
            before(dropped)

    before, sys.unraisablehook = sys.unraisablehook, hook
    try:
        yield
    finally:
        sys.unraisablehook = before


class Commands(click.Group):
    def invoke(self, ctx: click.Context) -> Any:
        try:
            with _keeping_interrupts():
                return super().invoke(ctx)
        except KeyboardInterrupt as interrupt:
            tell_notes(interrupt)
            ctx.exit(query.INTERRUPTED)
        except Error as error:
            from foresum.client.present import harmless

            failure = click.ClickException(harmless(str(error), keep="\n"))
            if status := getattr(error, "exit_status", 0):
                failure.show()
                ctx.exit(status)
            raise failure from error
        except OSError as error:
            if error.errno not in NO_ROOM:
                raise
            with suppress(OSError):  # or Python would try again as it exits, with a traceback
                sys.stdout.close()
            where = error.filename or "the output or a temporary file"
            raise click.ClickException(f"cannot write {where}: {error.strerror}") from error


@click.group(cls=Commands, context_settings={"help_option_names": ["-h", "--help"]})
@click.version_option(package_name="foresum")
def main() -> None:
    """SQL aggregation that answers early, with error bars, and then exactly.

    \b
    To try it with no cluster and no set-up:
      foresum query "SELECT country, sum(price) FROM 'logs/*.parquet' GROUP BY ALL"
    """
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # or importing NumPy spins every core
    if isinstance(getattr(out := sys.stdout, "buffer", None), io.RawIOBase):
        # With PYTHONUNBUFFERED, what a write to a pipe or a full disk left out would be lost.
        whole = io.BufferedWriter(io.FileIO(out.fileno(), "w", closefd=False))
        sys.stdout = io.TextIOWrapper(whole, out.encoding, out.errors, line_buffering=True)
    warnings.formatwarning = lambda message, *_, **__: f"Warning: {message}\n"


FOR_OPERATORS = nodes, system, groups, secrets, oversight, operations
for module in (query, jobs, tables, inspection, *FOR_OPERATORS):
    for command in module.COMMANDS:
        main.add_command(command)
main.add_command(bench)
main.add_command(generate)
