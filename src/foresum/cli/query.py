"""`foresum query` and `foresum shell`."""

import json
import math
import sys
from pathlib import Path
from typing import Any

import click

from foresum.cli.options import (
    POSITIVE,
    SHARE,
    Address,
    Embedded,
    Output,
    pairs,
    stack,
    with_address,
    with_allow_stale,
    with_embedded,
    with_output,
)

INTERRUPTED = 130


def _double(text: str) -> float:
    """One that is out of range, such as `123e4567`, is more likely a code than a number."""
    value, digits = float(text), text.lower().partition("e")[0]
    if math.isinf(value) or (not value and digits.strip("-.0")):
        raise ValueError(text)
    return value


def _params(*given: Any) -> dict[str, object] | None:
    def entry(key: str, text: str) -> tuple[str, object]:
        from foresum.model.sql.parameters import Typed

        name, _, kind = key.partition("::")
        try:
            return name, Typed(kind, text) if kind else json.loads(text, parse_float=_double)
        except ValueError:
            return name, text

    return dict(entry(*pair) for pair in pairs(*given).items()) or None


def _targets(*given: Any) -> dict[str, object]:
    if not (texts := pairs(*given)):
        return {}
    from foresum.model.job import Tolerance

    try:
        return {column: Tolerance.of(text) for column, text in texts.items()}
    except ValueError as error:
        raise click.BadParameter(str(error)) from None


def _headline(_: click.Context, __: click.Parameter, text: str | None) -> object:
    return text if text in (None, "all") else click.IntRange(1)(text)


job_options = stack(
    click.option("--error", type=SHARE, default=0.02, show_default=True, help="Ready at this ±."),
    click.option("--confidence", type=SHARE, default=0.95, show_default=True),
    click.option("--stop-when-ready", is_flag=True, help="Do not go on to the exact answer."),
    click.option(
        "--target",
        "targets",
        metavar="COLUMN=5%|100|none",
        multiple=True,
        callback=_targets,
        help="One column's relative or absolute target, in place of --error.",
    ),
    click.option("--headline", metavar="N|all", callback=_headline, help="Rows to make ready."),
    click.option("--simultaneous", is_flag=True, help="Bound all headline cells at once."),
    click.option(
        "--param",
        "params",
        metavar="NAME[::TYPE]=VALUE",
        multiple=True,
        callback=_params,
        help="The value of $NAME, as JSON, plain text, or text of that SQL type.",
    ),
    click.option("--time-zone", default="UTC", show_default=True),
    click.option("--deadline", type=POSITIVE, help="Seconds to the exact answer."),
    click.option("--max-cost", type=POSITIVE, help="The most to spend, at the classes' prices."),
    click.option("--label", default="", help="What its cost is booked under."),
    click.option("--order", type=click.Choice(["significance", "random"]), default="significance"),
    click.option("--seed", type=int, help="Fixes the job's randomness."),
    click.option("--reuse/--no-reuse", default=True, help="Use another job's results."),
)


def read_sql(sql: str) -> str:
    return sys.stdin.read() if sql == "-" else sql


@click.command()
@click.argument("sql")
@with_output
@job_options
@click.option(
    "--on-limit",
    type=click.Choice(["error", "best"]),
    default="error",
    help="With best, it is no error to stop at a limit with an estimate.",
)
@with_embedded
@with_address
def query(
    sql: str,
    on_limit: str,
    address: Address,
    output: Output,
    embedded: Embedded,
    **options: Any,
) -> None:
    """Run SQL (or, given -, standard input), and show the answer as it tightens.

    With no cluster named it starts one of its own, and SQL may name files: FROM 'logs/*.parquet'.
    Ctrl-C stops the job and keeps the best answer so far.
    """
    from foresum.cli.session import Session

    job = Session(address, embedded).submit(
        read_sql(sql), allow_stale=output.allow_stale, **options
    )
    from foresum.client.job import ending_at_interrupt  # the submit has loaded it

    with ending_at_interrupt(job):  # the import is slow
        from foresum.cli import display

    if not display.run(job, output, cancel=True, is_best_enough=on_limit == "best"):
        sys.exit(INTERRUPTED)


@click.command()
@with_allow_stale
@job_options
@with_embedded
@click.option(
    "--history",
    type=click.Path(dir_okay=False, path_type=Path),
    default="~/.foresum_history",
    show_default=True,
)
@with_address
def shell(address: Address, embedded: Embedded, history: Path, **options: Any) -> None:
    """Type queries one after another, with history."""
    from foresum.cli.prompt import Shell
    from foresum.cli.session import Session

    Shell(Session(address, embedded), options).run(history.expanduser())


COMMANDS = [query, shell]
