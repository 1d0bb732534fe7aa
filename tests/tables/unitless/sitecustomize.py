"""On a node's PYTHONPATH, this has Parquet files inspected as by 0.2.0, which noted no units."""

import re

from foresum.model import table

table.READER_EDITION = 1

from foresum.tables.parquet import quirks  # noqa: E402

quirks.DURATION = re.compile("(?!)")
