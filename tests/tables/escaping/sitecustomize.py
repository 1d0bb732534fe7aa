"""On a node's PYTHONPATH, this has files read as edition 1 read them."""

from foresum.model import table

table.READER_EDITION = 1

from foresum.tables import conversion  # noqa: E402

conversion.fitted = lambda value, *_: value
