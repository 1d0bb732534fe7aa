"""On a node's PYTHONPATH, this has Parquet files inspected as by 0.2.0, which noted no units."""

import re

from msgspec.structs import replace

from foresum.tables import inspection
from foresum.tables.parquet import durations, quirks

read_footer = inspection._read_footer


def without_units(*facts):
    shape, row = read_footer(*facts)
    return replace(shape, has_units=False), row


quirks.DURATION = re.compile("(?!)")
inspection._read_footer = without_units
durations.unknown = lambda table: []
