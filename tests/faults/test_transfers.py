"""Queries of several tables, while transactions move rows between them."""

from tests.faults.harness import run


def test_no_query_sees_half_of_a_transaction(chunks, tmp_path):
    assert run(chunks, tmp_path, command="transfers")["broken"] == {}


def test_a_planted_torn_read_is_caught(chunks, tmp_path):
    broken = run(chunks, tmp_path, "--plant", "torn_read", command="transfers")["broken"]
    assert any("in place of (300," in finding for each in broken.values() for finding in each)
