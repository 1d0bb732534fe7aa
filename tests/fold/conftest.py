import pytest

from foresum.fold import compact, loops, numbering, writing


@pytest.fixture(autouse=True)
def _as_if_large(monkeypatch):
    """These small tables then meet both the compiled loops and NumPy's, and have dictionaries."""
    monkeypatch.setattr(loops, "LEAST_ROWS", 300)
    monkeypatch.setattr(numbering, "LEAST_RUN_ROWS", 100)
    monkeypatch.setattr(compact, "_TRIED_ROWS", 50)
    monkeypatch.setattr(writing, "_TRIED_ROWS", 100)
