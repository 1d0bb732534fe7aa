"""The commands that make certificates and tokens."""

from pathlib import Path

import click

from foresum.cli.options import FOLDER


@click.command()
@click.argument("folder", type=FOLDER)
@click.argument("hosts", nargs=-1, required=True)
@click.option("--days", type=click.IntRange(1, 3650), default=825, show_default=True)
def certificates(folder: Path, hosts: tuple[str, ...], days: int) -> None:
    """Make certificates for HOSTS, each in FOLDER/HOST.

    Name each host as the configuration and clients will. Run it again to add or renew hosts.
    """
    from foresum.cluster.certificates import make

    try:
        make(folder, hosts, days)
    except OSError as error:
        raise click.ClickException(f"cannot make certificates in {folder}: {error}") from error
    click.echo(f"Copy each host's folder to it. Give analysts {folder / 'ca.pem'}.", err=True)


@click.command()
@click.argument("user")
@click.option("--certificates", type=FOLDER, required=True, help="The folder with tokens.key.")
@click.option("--operator", is_flag=True, help="May manage tables, nodes and everyone's jobs.")
@click.option("--group", "groups", multiple=True, help="One that USER is in. May be repeated.")
@click.option("--url", help="Have this cluster list it now, and not only once it is used.")
@click.option(
    "--days", type=click.FloatRange(0, 36_500, min_open=True), default=90, show_default=True
)
def token(
    user: str,
    certificates: Path,
    operator: bool,
    groups: tuple[str, ...],
    url: str | None,
    days: float,
) -> None:
    """Print a token for USER."""
    from foresum.gateway import tokens

    if not user:
        raise click.UsageError("USER may not be empty")
    made = tokens.issue(tokens.read_key(certificates), user, operator, days, groups)
    if url:
        from foresum.client import connect

        with connect(url, token=made, ca=certificates / "ca.pem") as db:
            db.tokens()
    click.echo(made)


COMMANDS = [certificates, token]
