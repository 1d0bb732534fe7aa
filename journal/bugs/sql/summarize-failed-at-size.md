# SUMMARIZE of times, joins or many columns failed at size

**Found by:** An independent test of `SUMMARIZE` on large tables.

**How it showed:** The job failed, as over 2 GB had to go to one worker.

**Cause:** The mean of times had no partial form. Quartiles were found by bands only over a plain scan, and only if the
rows were many for each column. Otherwise all their columns went to one task.

**Fix:** In the second plan, a mean of times comes from a sum, a count and the extremes, with DuckDB's rounding and its
rule for infinities. Bands may read a join or a union again. Columns that are not banded are dealt to several tasks. A
mean of intervals still goes to one worker.

**Cost:** The second plan runs such a join three more times for each column.

Under default limits, 80 columns of 4 million rows then took 84 s on a busy machine, of which 4.7 s was compiling 580
fragments.

**Several hundred columns:** Each of those scans named every column of the table, and the totals were joined in one chain. So 300
columns took 28 s to compile, or were refused as nested too deeply. Each scan now has only its own columns, and the joins form a
balanced tree. That takes 11 s on a busy machine, so past about 500 columns the limit on compiling still refuses the second plan.

On a cluster, 300 columns of 2 million rows then still ran out of memory. Those were too few rows for bands, and the columns that were
dealt to several scans all met again in the last task. So bands are also used when the columns together have over 8 million values.
The last task then ran out of memory as it joined the totals, since each column of each operator takes a vector. Several tasks now share that.

**Still open:** The exact sums are rounded only above those joins, so the last tasks carry about 27 columns for each of the table's.
In one process, 300 columns pass with 704 MB. On a cluster whose tasks had 448 MB, they still failed. Each part should round its own sums.

**Test:** `test_no_task_is_dealt_all_the_columns_of_a_wide_summary` and the two before it, in `tests/compiler/test_cutting.py`, and
`test_times_too_many_for_one_worker_are_summarized` and `test_so_are_the_rows_of_a_join_or_a_union`, in
`tests/e2e/test_ending.py`.
