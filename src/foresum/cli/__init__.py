"""The `foresum` command.

The modules that declare commands import only click when loaded. All that is heavy is imported by
the command that needs it, so that help is instant.
"""

import os
import warnings
from typing import Any

import click

from foresum.bench.commands import bench, generate
from foresum.cli import (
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
from foresum.model.errors import Error


class Commands(click.Group):
    def invoke(self, ctx: click.Context) -> Any:
        try:
            return super().invoke(ctx)
        except KeyboardInterrupt:
            ctx.exit(query.INTERRUPTED)
        except Error as error:
            from foresum.client.present import harmless

            raise click.ClickException(harmless(str(error), keep="\n")) from error


@click.group(cls=Commands, context_settings={"help_option_names": ["-h", "--help"]})
@click.version_option(package_name="foresum")
def main() -> None:
    """SQL aggregation that answers early, with error bars, and then exactly.

    \b
    To try it with no cluster and no set-up:
      foresum query "SELECT country, sum(price) FROM 'logs/*.parquet' GROUP BY ALL"
    """
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # or importing NumPy spins every core
    warnings.formatwarning = lambda message, *_, **__: f"Warning: {message}\n"


for module in (query, jobs, tables, inspection, nodes, system, secrets, oversight, operations):
    for command in module.COMMANDS:
        main.add_command(command)
main.add_command(bench)
main.add_command(generate)
