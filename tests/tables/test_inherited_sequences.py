"""An Iceberg manifest's new entries take their sequence number from the list that names it."""

from contextlib import nullcontext
from unittest.mock import Mock

from foresum.tables.lakes import iceberg


def test_a_manifest_that_is_listed_anew_does_not_keep_its_old_number(monkeypatch, tmp_path):
    monkeypatch.setattr(iceberg, "AvroFile", _Reader)
    monkeypatch.setattr(iceberg, "_entry", lambda _, sequence: iceberg.Entry("", sequence))
    for number in 3, 5:
        listed = Mock(manifest_path=f"{tmp_path}/m.avro", manifest_length=9, sequence_number=number)
        assert [entry.sequence for entry in iceberg._entries(listed)] == [number]


class _Reader(nullcontext):
    def __init__(self, *_):
        super().__init__([Mock(sequence_number=None)])
