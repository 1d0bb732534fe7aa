# An earlier release's backup was refused for three coordinators

**Found by** a reading of the known issues, and shown with a backup that a6e9d82 made of a view and a job on 200 very long column names.

**How it showed.** `restore` named a record of over 9 MB, and stopped.

**Cause.** That release stored every column that a job read, and every column of a view. etcd cannot safely take
[so large a record](large-record-hung-three-coordinators.md).

**Fix.** Such a record is restored without that list. A view's columns are found by compiling it. The job counts as reading all that its
user may, as a new one with so long a list does.

**Cost.** The view is listed with no columns while it cannot be compiled. The loss of any column's grant closes the job to its user.

**What stays.** A record that is still over 9 MB, by its SQL or its user's granted columns, is refused for three, as nothing in it can be spared.

**Test.** `test_an_earlier_releases_long_lists_of_columns_are_restored_into_three`, in `tests/durability/test_large_records.py`.
`test_a_view_whose_text_outgrows_a_record_is_restored_into_three` shows what stays, and is expected to fail.
