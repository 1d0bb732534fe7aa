# A table was stale while its worker was a file's life behind

**Found by:** Ten minutes of `faults.steady` on a busy machine, with CSV files on a worker's own disk.

**How it showed:** Most answers were stale, with "it is missing" of a file that had been deleted in the ordinary way.

**Cause:** A file was inspected at its path. If it went between the listing and its turn, the version lacked a listed file.

**Fix:** A worker opens an order's files as the order arrives. One that has been deleted by its turn is inspected from
that descriptor, or from what is held for jobs. It must have lain still for 5 s before it went, so a draft is not counted.
A file that was renamed or written to is left out as before, as its rows may be in another.

That was not enough at a load of 120 on 32 cores: files went between the listing and the order. So a worker that is
holding files for jobs also holds the new ones that it lists.

**What the fix broke:** Files that had gone no longer failed at once. So on an overloaded worker a batch of 24 took over
its 60 s, was asked for again, and the table kept a version whose files had gone. Jobs failed. Such a batch now has 10 s more
for each file (`test_a_batch_of_a_workers_own_text_has_time_for_each_file`).

**Cost:** An `open` for each new local file. Objects and files on network mounts are not held for this.

**Test:** `test_a_file_that_goes_before_its_turn_is_still_inspected`, in `tests/tables/test_holding.py`.
