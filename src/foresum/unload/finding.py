"""Finds what writes have left: outputs, and folders of which a restored cluster has no record."""

import os
import re
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import compress

from msgspec import DecodeError, json
from msgspec.structs import replace

from foresum.model.catalog.purge import DropVersions, FindOutputs, Found, ReadTokens, SearchPlace
from foresum.model.errors import TableError
from foresum.model.table_files import ROOT, rows_digest
from foresum.model.unload import Destination, Receipt
from foresum.tables.stores import s3, s3_versions
from foresum.unload.committing import using
from foresum.unload.stores import CLAIM, REQUESTS, SUCCESS, store_of
from foresum.unload.volumes import missing_mount, volume_of

STAGING = re.compile(r".*?/\.foresum-([0-9a-f]{24})(-closed)?(?=/|$)")
STORE = re.compile(r"/[0-9a-f]{16}(?=/.)")
TABLE_FOLDER = re.compile(rf".*?/{ROOT}/[0-9a-f]{{16}}(?=/[0-9a-f]{{24}}/.)")
"""These two match a file, so an empty folder is passed over."""


def search_place(order: SearchPlace) -> dict[str, Found]:
    place, found = order.path.rstrip("/"), dict[str, Found]()
    files = defaultdict[str, list[str]](list)
    if not s3.is_url(place) and (mount := missing_mount(place, order.mounts)):
        raise TableError(f"{mount} is not mounted")
    with using(Destination(place)):
        for path in _under(place):
            if order.is_store:
                match = STORE.match(path, len(place))
                folder, kind = match and path[: match.end()], Found("stray", "")
            elif match := STAGING.match(path):
                folder, kind = match[0], Found("stray", "", match[1])
            elif match := TABLE_FOLDER.match(path):
                folder, kind = match[0], Found("unknown", "")
                files[folder].append(path)
            else:
                token = _token_in(folder := path.rpartition("/")[0]) if _is_receipt(path) else ""
                folder, kind = token and folder, Found("output", "", token)
            if folder and folder not in found:
                found[folder] = replace(kind, volume=volume_of(folder, [place]))
    return found | {f: replace(found[f], token=rows_digest(own)) for f, own in files.items()}


def drop_versions(order: DropVersions) -> None:
    """Markers go last, as a deleted object would come back without its own."""
    place = order.url.rstrip("/")
    with using(Destination(place)), suppress(s3.NoBucket):
        if not s3_versions.are_kept(f"{place}/.foresum-{'0' * 24}/probe"):
            return
        versions = list(s3_versions.under(place))
        current = (TABLE_FOLDER.match(each.url) for each in versions if each.is_current)
        spared = {match[0] for match in current if match}.difference(order.folders)

        def is_own(url: str) -> bool:
            folder = TABLE_FOLDER.match(url)
            return bool(
                order.is_store or STAGING.match(url) or (folder and folder[0] not in spared)
            )

        old = [each for each in versions if not each.is_current and is_own(each.url)]
        with ThreadPoolExecutor(REQUESTS) as threads:
            for is_marker in False, True:
                list(threads.map(s3_versions.delete, (v for v in old if v.is_marker == is_marker)))


def find_outputs(order: FindOutputs) -> list[str]:
    with ThreadPoolExecutor(REQUESTS) as threads:
        return list(compress(order.paths, threads.map(_may_hold_rows, order.paths)))


def read_tokens(order: ReadTokens) -> dict[str, str]:
    with ThreadPoolExecutor(REQUESTS) as threads:
        return dict(zip(order.paths, threads.map(_token_in, order.paths), strict=True))


def _token_in(path: str) -> str:
    try:
        return json.decode(store_of(Destination(path)).success(), type=Receipt).token
    except (OSError, DecodeError):
        return ""


def _may_hold_rows(path: str) -> bool:
    """So may one that cannot be read. A partition's folder is itself named by a value."""
    try:
        if s3.is_url(path):
            names = [url.removeprefix(f"{path}/") for url, _, _ in s3.walk(path)]
        else:
            names = [entry.name for entry in os.scandir(path)]
    except OSError as error:
        return not isinstance(error, FileNotFoundError | NotADirectoryError)
    return not {SUCCESS, CLAIM, ""}.issuperset(names)


def _is_receipt(path: str) -> bool:
    return path.endswith(f"/{SUCCESS}")


def _under(place: str) -> Iterator[str]:
    """Each object or file, and each empty folder with a last slash."""

    def unless_gone(error: OSError) -> None:
        if not isinstance(error, FileNotFoundError | NotADirectoryError | PermissionError):
            raise error

    if s3.is_url(place):
        return (url for url, _, _ in s3.walk(place))
    walk = os.walk(place, onerror=unless_gone)
    return (f"{folder}/{name}" for folder, _, names in walk for name in names or [""])
