"""Written tables through purges, backups and restores. `python -m faults keeping` does more."""

from tests.faults.harness import run


def test_each_backup_restores_and_no_purge_is_clean_too_soon(chunks, tmp_path):
    verdict = run(chunks, tmp_path, "--rounds", "2", command="keeping")
    assert verdict["broken"] == {}
    assert verdict["met"]["a purge by Python"] == 2 and verdict["met"]["an answer by Python"] == 6
