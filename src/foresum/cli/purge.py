"""`foresum tables purge`: erasing what came from a table's old files."""

import sys

import click

from foresum.cli.options import Address, with_address


@click.command()
@click.argument("name")
@click.option("--status", is_flag=True, help="Only say how the table's last purge stands.")
@click.option("--yes", is_flag=True, help="Do not ask first.")
@with_address
def purge(address: Address, name: str, status: bool, yes: bool) -> None:
    """Delete all that came from a table's rewritten or removed files.

    That is every job that has read the table, and its samples, rollups and shards. Those are
    then built again from the files that are there now. The exit status is 1 if it is not clean
    until you act, or is still at work.
    """
    from rich.filesize import decimal

    from foresum.cli.display import listing, say

    db = address.connect()
    if not (status or yes) and sys.stdin.isatty():
        click.confirm(f"Delete every job that has read {name}, and its synopses?", abort=True)
    info = db.last_purge(name) if status else db.purge(name)
    removed = info.removed
    counts = {"jobs": removed.jobs, "snapshots": removed.snapshots}
    counts |= {"versions of the table, with their summaries": removed.versions}
    counts |= {f"packs of {kind}": count for kind, count in sorted(removed.packs.items())}
    listing(["removed", "count"], counts.items())
    say(f"\nThe packs took {decimal(removed.pack_bytes)}.")
    if info.working:
        say(f"Still being cleaned: {', '.join(info.working)}.")
    for why in info.waiting:
        say(f"Waiting: {why}.")
    if info.absent:
        say(f"Absent, and to be cleaned when they return: {', '.join(info.absent)}.")
    if info.made_tables:
        names = ", ".join(info.made_tables)
        say(f"Not clean: these tables may have been made from its old rows: {names}.")
        say("Drop each or make it again, and purge it too.")
    if info.unseen_files:
        say(f"Not clean: these files or folders are out of sight: {', '.join(info.unseen_files)}.")
        say("Put each file back, corrected, or give it up with `tables refresh`.")
        say("If no table has the file any more, purge again to delete its replicas.")
    if info.stray_folders:
        say(f"Not clean: old rows may be left in {', '.join(info.stray_folders)}.")
        say("No table here has files there. Delete each that no other cluster uses.")
    if info.written_results:
        say(f"Not clean: a COPY may have left its old rows in {', '.join(info.written_results)}.")
        say("Delete each, or move it away if it may be kept.")
        say("If one is missing, mount its volume on a worker, or make an empty folder at its path.")
    if info.old_originals:
        say(f"Not clean: delete these files, which have left it: {', '.join(info.old_originals)}.")
    if info.is_clean:
        say("Every node's disk is clean.")
    say("Earlier backups (see `backup --prune`), and the nodes' logs, are yours to delete.")
    if info.working or info.names_leftovers:
        sys.exit(1)
