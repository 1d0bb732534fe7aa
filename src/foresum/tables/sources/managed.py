"""Refuses files that lie inside a table format with a log of its own.

Iceberg, Delta Lake and the like keep the files that they have replaced beside those that count,
and only their log tells which is which. So every folder above a listed file is tried for the marks
of each, however the source was spelt: a partition, a glob or one file.
"""

import os
import re
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path

from foresum.model.errors import TableError
from foresum.tables.stores import s3

METADATA = re.compile(r"(v\d+(-.*?)?|\d{5,}-.*?)(\.\w+)?\.metadata\.json(\.gz)?")
"""The name of one of an Iceberg table's metadata files, whatever its codec."""
LOGS = {
    "_delta_log": ("Delta Lake", re.compile("")),
    ".hoodie": ("Hudi", re.compile("")),
    "_spark_metadata": ("Spark streaming", re.compile("")),
    "metadata": ("Iceberg", re.compile(rf"{METADATA.pattern}|snap-\d.*\.avro")),
    "snapshot": ("Paimon", re.compile(r"snapshot-\d+$")),
}
"""By the name of a log's folder: its format, and how a name inside it must begin."""
NAMES = {
    "transactional Hive (ACID)": re.compile(
        r"(base_\d{7}|(delete_)?delta_\d{7}_\d{7}(_\d{4})?)(_v\d+)?"
    ),
    "DuckLake": re.compile(r"ducklake-[-\da-f]{36}(-delete)?\.parquet"),
}
"""Formats whose log is in a database. They are known by how they name their folders or files."""


def refuse_local(paths: Iterable[str], links: Iterable[str] = ()) -> None:
    """`paths` are the files of a source, and `links` those of them that may lead elsewhere."""
    names = [os.path.split(p if p[0] == "/" else Path(p).absolute()) for p in paths]
    names += [os.path.split(os.path.realpath(link)) for link in links]
    folders = {folder for folder, _ in names}
    real = {os.path.realpath(folder) for folder in folders}
    parents = above(f"{folder}/" for folder in {*map(os.path.normpath, folders), *real})

    def inside(folder: str) -> list[str] | None:
        try:
            return os.listdir(folder)  # noqa: PTH208
        except (FileNotFoundError, NotADirectoryError):
            return None
        except PermissionError:
            if folder.endswith("/metadata") and f"{folder.removesuffix('metadata')}data" in parents:
                raise  # it is laid out as an Iceberg table is
            return [] if Path(folder).exists() else None

    _refuse_names("/".join(pair) for pair in names)
    _refuse_logs(parents, inside)
    _refuse_names(real)


def is_told_by_names(folder: str) -> bool:
    """Whether only the names inside a folder that is so called tell if it is a log."""
    return folder in LOGS and bool(LOGS[folder][1].pattern)


def refuse_s3(prefix: str, urls: list[str], everything: list[str]) -> None:
    """`urls` are the files of a source, and `everything` is what was listed with that `prefix`."""
    logs: dict[str, list[str]] = {}
    for url in everything:
        parts = url.split("/")
        for depth in (i for i, part in enumerate(parts[:-1]) if part in LOGS):
            logs.setdefault("/".join(parts[: depth + 1]), []).append(parts[depth + 1])

    def inside(folder: str) -> list[str] | None:
        if folder.startswith(prefix):
            return logs.get(folder)
        with suppress(TableError):  # credentials may reach no higher than the source
            return [url.removeprefix(f"{folder}/") for url, *_ in s3.inside(folder)] or None
        return None

    _refuse_names(urls)
    _refuse_logs([folder for folder in above(urls) if folder.count("/") > 1], inside)


def refuse_other_logs(root: str, own: str, inside: Callable[[str], list[str] | None]) -> None:
    """For a table that is read by the log in folder `own`."""
    _refuse_logs([root], lambda folder: None if folder == own else inside(folder), is_rival=True)


def above(paths: Iterable[str]) -> list[str]:
    found: set[str] = set()
    for path in paths:
        while "/" in path and (path := path.rpartition("/")[0]) not in found:
            found.add(path)
    return sorted(found, reverse=True)


def _refuse_logs(
    folders: list[str], inside: Callable[[str], list[str] | None], is_rival: bool = False
) -> None:
    for folder in folders:
        for log, (name, form) in LOGS.items():
            names = inside(f"{folder}/{log}")
            if names is not None and (not form.pattern or any(map(form.match, names))):
                if is_rival:
                    raise TableError(f"{folder} has two logs, one of them {name}'s: either may lag")
                raise _refusal(f"{folder or '/'} has a {log} folder", name)


def _refuse_names(paths: Iterable[str]) -> None:
    examples = {part: path for path in paths for part in path.split("/")}
    for part, path in examples.items():
        for name, form in NAMES.items():
            if form.fullmatch(part):
                raise _refusal(f"{path} has {part} in its path", name)


def _refusal(evidence: str, name: str) -> TableError:
    if name in ("Delta Lake", "Iceberg"):
        return TableError(
            f"{evidence}, so only the log of that {name} table tells which of its files count. "
            "Add the table's own folder, with no wildcard, on storage that all workers share"
        )
    return TableError(
        f"{evidence}, so it is of the {name} table format, which is not supported: such a table "
        "keeps files of replaced and deleted rows, which would be counted. "
        "Export its rows to a folder of their own, and add that"
    )
