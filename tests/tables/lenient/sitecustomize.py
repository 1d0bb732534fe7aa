"""On a node's PYTHONPATH, this has files taken as edition 3 took them: with an open last line."""

from foresum.model import table

table.READER_EDITION = 3

from foresum.tables import ambiguity  # noqa: E402

ambiguity._refuse_mixed_endings = lambda *_: None
