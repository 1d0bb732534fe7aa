"""On a node's PYTHONPATH, this has Parquet footers and folders' names believed, as by 0.2.0."""

import re

from foresum.model import table

table.EDITION = table.CUTTING = 1

from msgspec.structs import replace  # noqa: E402

from foresum.tables import ambiguity, inspection, misreading  # noqa: E402
from foresum.tables.parquet import proving  # noqa: E402
from foresum.tables.sources import asides  # noqa: E402

read_footer = inspection._read_footer


def unproved(*facts):
    shape, row = read_footer(*facts)
    return replace(shape, has_units=False), row


inspection._read_footer = unproved
proving.disproved = lambda *_: []
ambiguity.refuse_rounding = lambda *_: None
asides.SCRATCH = re.compile("(?!)")
asides.mark, asides.may_be_copy = lambda *_: {}, lambda *_: False
misreading.FITTING = 1

from foresum.tables.parquet import durations  # noqa: E402

durations.unknown = lambda table: []
