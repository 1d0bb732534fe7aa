"""The ports that a local cluster draws."""

from foresum.cluster import ports


def test_no_block_has_the_port_that_browsers_refuse(monkeypatch):
    tried = []
    monkeypatch.setattr(ports, "reserve", tried.append)
    assert ports.reserve_any() is None
    assert len(tried) > 1000
    assert [start for start in tried if start <= 10_080 < start + ports.BLOCK] == []
