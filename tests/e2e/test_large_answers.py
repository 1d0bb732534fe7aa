"""An answer that is made on the coordinator, from few groups, but is large."""

WIDE_ROWS = """SELECT latency_ms AS k, repeat(md5(k::VARCHAR), 10000) AS text, count(*) AS n
               FROM events WHERE latency_ms < 200 GROUP BY 1 ORDER BY 1"""


def test_a_large_answer_from_few_groups_is_stored_in_pages(db, true_answer):
    job = db.submit(WIDE_ROWS)
    exact, truth = job.wait_exact(), true_answer(WIDE_ROWS)
    assert len(exact.manifest.answer.pages) > 2 and not len(exact.manifest.answer.cells)
    assert exact.values.to_pylist() == truth.to_pylist()
    assert len(exact.headline) == len(truth)
    assert job.verify() == []
