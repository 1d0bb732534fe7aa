"""How a command ends."""

import dataclasses
import json
import sys
from pathlib import Path

import click

from faults.check import check
from faults.oracle import Oracle
from faults.record import Record


def judge(out: Path, data: Path) -> None:
    """Prints the verdict on the record in `out`, and exits with 1 if a promise was broken."""
    record = Record(out)
    verdict = dataclasses.asdict(check(record, Oracle(data, record.bills)))
    (out / "verdict.json").write_text(json.dumps(verdict, indent=2))
    broken = verdict.pop("broken")
    verdict["broken"] = {f"{name} ({len(found)})": found[:5] for name, found in broken.items()}
    click.echo(json.dumps(verdict, indent=2))
    sys.exit(1 if broken else 0)
