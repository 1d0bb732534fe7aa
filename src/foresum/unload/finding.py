"""Finds what writes have left: outputs, and folders of which a restored cluster has no record."""

import os
import re
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import compress

from msgspec import DecodeError, json

from foresum.model.catalog.purge import FindOutputs, FindStagings, ReadTokens
from foresum.model.table_files import ROOT
from foresum.model.unload import Destination, Receipt
from foresum.tables.stores import s3
from foresum.unload.stores import CLAIM, REQUESTS, SUCCESS, store_of

STAGING = re.compile(r".*?/\.foresum-[0-9a-f]{24}(-closed)?(?=/|$)")
TABLE_FOLDER = re.compile(rf".*?/{ROOT}/[0-9a-f]{{16}}(?=/[0-9a-f]{{24}}/.)")
"""It matches a file, so an empty folder is passed over."""


def find_stagings(order: FindStagings) -> list[str]:
    paths = (path for place in order.places for path in _under(place))
    matches = (STAGING.match(path) or TABLE_FOLDER.match(path) for path in paths)
    return sorted({found[0] for found in matches if found})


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


def _under(place: str) -> Iterator[str]:
    """Each object, or each folder with the name of one of its files."""
    if s3.is_url(place):
        return (url for url, _, _ in s3.walk(place))
    return (f"{folder}/{min(names, default='')}" for folder, _, names in os.walk(place))
