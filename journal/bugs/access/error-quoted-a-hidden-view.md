# An error quoted a view that was hidden

**Found by** an independent test of the fixes of access.

**How it showed.** A cast failed inside a view whose text Bob may not see. His job's message had the view's literal, or an inner alias.

**Cause.** Only the lines after an error's first were taken to quote the query.

**Fix.** Such a caller is told only the kind of an engine's error.

**Test.** `test_no_route_of_a_job_has_a_hidden_views_text` in `tests/access/test_hidden_in_views.py`.
