"""On a node's PYTHONPATH, this has files read as edition 1 read them."""

from foresum.model import table

table.EDITION = table.CUTTING = 1
table.INSPECTED = dict.fromkeys(table.INSPECTED, 1)

from foresum.tables import conversion, misreading  # noqa: E402

conversion.fitted = lambda value, *_: value
misreading.FITTING = 1
