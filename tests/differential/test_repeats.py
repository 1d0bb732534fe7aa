from tests.differential.repeats import Lake, run_round


def test_repeated_queries_give_duckdbs_answers_as_files_and_windows_change():
    faults, took = run_round(seed=0, batches=1)
    assert faults == []
    assert took["add"] > 16 and took["slide"] > 0


def test_repeated_queries_give_duckdbs_answers_as_a_lakes_rows_are_deleted():
    faults, took = run_round(seed=0, batches=1, kind=Lake)
    assert faults == []
    assert took["delete"] > 0


def test_no_deleted_row_comes_back_from_shards():
    faults, took = run_round(seed=0, batches=1, kind=Lake, is_sharded=True)
    assert faults == []
    assert took["shards"] > 24
