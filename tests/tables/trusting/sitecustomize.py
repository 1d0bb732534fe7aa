"""On a node's PYTHONPATH, this has Parquet footers and folders' names believed, as by 0.2.0."""

import re

from foresum.model import table

table.READER_EDITION = 1

from foresum.tables import ambiguity  # noqa: E402
from foresum.tables.parquet import proving  # noqa: E402
from foresum.tables.sources import asides  # noqa: E402

proving.disproved = lambda *_: []
ambiguity.refuse_rounding = lambda *_: None
asides.SCRATCH = re.compile("(?!)")
asides.mark, asides.may_be_copy = lambda *_: {}, lambda *_: False
