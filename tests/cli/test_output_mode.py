"""A file that `--output` replaces becomes readable to nobody new."""

import subprocess
import sys
from pathlib import Path

from foresum.cli import display


def test_a_private_file_stays_private(tmp_path):
    (path := tmp_path / "pay.csv").touch(0o600)
    with display._opened(path, "w") as file:
        file.write("new")
    assert (path.read_text(), path.stat().st_mode & 0o777) == ("new", 0o600)


def test_a_full_disk_is_told_in_one_line():
    with Path("/dev/full").open("w") as full:
        command = sys.executable, "-m", "foresum", "query", "--cache-mb", "0", "SELECT 1"
        done = subprocess.run(command, stdout=full, stderr=subprocess.PIPE, text=True, check=False)
    assert done.returncode == 1 and "Traceback" not in done.stderr
    assert done.stderr.endswith("No space left on device\n")
