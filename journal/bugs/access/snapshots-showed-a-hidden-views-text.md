# Snapshots and logs showed a hidden view's text

**Found by:** An independent test of access rules. A search of every route of a job then found the log and the dropped view.

**How it showed:** Bob has a table in part, so a view of it is listed without its text, and `/plan` is denied. But
`/snapshots/V/chunks`, `/manifests/V` and `/next` had each stage's spelled-out SQL, or the view's filters in `demand`. The log
of a failed job quoted them too. And if the view was dropped, Bob could make one of that name, which opened the old job's plan.

**Cause:** Only the plan's route asked `may_know_plan`, and manifests were handed out as stored. `may_know_plan` took the
makers of today's views for those of the views that the job read.

**Fix:** The coordinator attaches a `Withholding` to each manifest that it gives such a caller, and `Stowed.read` applies it,
for every protocol. The log's texts are withheld, and a message is cut to its first line. Makers come from the job's own
guards. It costs one more decode and encode of a manifest, for these callers alone.

**Test:** `test_no_route_of_a_job_has_a_hidden_views_text` and `test_a_view_stays_hidden_once_it_is_dropped_and_its_name_is_taken`
in `tests/access/test_hidden_in_views.py`.
