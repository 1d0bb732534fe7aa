"""On a node's PYTHONPATH, this has times with a zone rounded, as edition 2 had."""

from foresum.model import table

table.READER_EDITION = 2

from foresum.tables import conversion  # noqa: E402

conversion.FINER_TIMES["TIMESTAMP_S"] = ("TIMESTAMP", "TIMESTAMP_MS")
