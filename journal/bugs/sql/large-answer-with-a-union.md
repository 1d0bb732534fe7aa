# A large answer with a `UNION` column failed

**Found by** an independent test of the clients.

**How it showed.** Past 32 MB the job failed with "its snapshot cannot be stored: sparse_union".

**Cause.** Arrow's `Schema.empty_table` does not take a union. It made the manifest's own rows, once all had gone into pages,
and the one piece of an empty stream.

**Fix.** Both are made from no batches.

**Tests.** `test_a_union_is_carried_in_an_answer_of_several_pages` and `test_a_stream_of_no_rows_has_its_types` in
`tests/stages/test_types.py`.
