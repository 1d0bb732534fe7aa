# A job's id was shared by the parameters 1, 1.0 and true

**Found by** an independent test of the HTTP API, as a lead.

**How it showed.** `PUT /v1/jobs/ID` with `[true]` was answered with the job that had `[1]`, and not refused.

**Cause.** Requests were compared with Python's `==`. Reuse compares their bytes, and was right.

**Fix.** The parameters' bytes are compared too.

**Test.** `test_an_id_is_not_shared_by_parameters_that_only_python_finds_equal` in `tests/http/test_routes.py`.
