"""Finds the staging folders under some places, of which a restored cluster may have no record."""

import os
import re
from collections.abc import Iterator

from foresum.model.catalog.purge import FindStagings
from foresum.tables.stores import s3

STAGING = re.compile(r".*?/\.foresum-[0-9a-f]{24}(-closed)?(?=/|$)")


def find_stagings(order: FindStagings) -> list[str]:
    paths = (path for place in order.places for path in _under(place))
    return sorted({found[0] for path in paths if (found := STAGING.match(path))})


def _under(place: str) -> Iterator[str]:
    return (path for path, *_ in (s3.walk(place) if s3.is_url(place) else os.walk(place)))
