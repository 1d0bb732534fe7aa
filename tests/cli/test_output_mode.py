"""A file that `--output` replaces becomes readable to nobody new."""

from foresum.cli import display


def test_a_private_file_stays_private(tmp_path):
    (path := tmp_path / "pay.csv").touch(0o600)
    with display._opened(path, "w") as file:
        file.write("new")
    assert (path.read_text(), path.stat().st_mode & 0o777) == ("new", 0o600)
