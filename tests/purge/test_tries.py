"""A refresh spoils a try at a purge. The next does not read the old source again."""

from unittest.mock import AsyncMock, Mock

from foresum.coordinator.purging import erasing
from foresum.model.table import Chunk
from foresum.tables import Listed


async def test_only_new_and_changed_files_are_read_again(monkeypatch, tmp_path):
    read = []

    async def identified(_, files, __):
        read.extend(file.path for file in files)
        return [Chunk(0, file.path, f"{file.path}{file.stamp}", file.size) for file in files]

    async def found(**stamps):
        seen = {"w0": Mock(files=[Listed(path, 1, stamp) for path, stamp in stamps.items()])}
        looker = Mock(look=AsyncMock(return_value=Mock(seen=seen, failed={})))
        return {chunk.fingerprint for chunk in await erasing._found_at(looker, str(tmp_path), None)}

    monkeypatch.setattr(erasing, "identified", identified)
    assert await found(a=1, b=1, c=1) == {"a1", "b1", "c1"}
    assert await found(a=1, b=2, d=1) == {"a1", "b2", "d1"}
    assert read == list("abcbd")
