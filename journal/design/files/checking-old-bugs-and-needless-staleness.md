# Old bugs were run again, and ordinary use was tried for needless staleness

**Why.** A stale answer is now an error, so a table that is called stale for no reason fails a query. An independent
check ran the old reproductions at `3bfd0abd`, on a busy 32-core machine, and then wrote new cases.

## The old reproductions

Of 200 scripts, 187 passed, and no bug had come back. All 103 older test cases passed, with the three of a paused coordinator.

| Scripts | How they ended |
| --- | --- |
| 7 | As on 0.3.0. Two were run there again, and five are taken from its records. |
| 4 | In an intended refusal: a stale `CREATE TABLE AS`, integer `/` over Postgres, and two raw writes without `Foresum-Since`. Those two pass with the header. |
| 1 | An absent worker with no files leaves answers fresh, as is now intended. |
| 1 | It looked for held runs at their old path. It passes with the new one. |

## New cases

| Subject | Cases | Result |
| --- | --- | --- |
| Unfinished text files | 6 | No file was counted in part. One case was needlessly stale. |
| A new or rewritten file of another type | 12 | No column became text. |
| Purges | 4 | All were right. |
| Files that are not the table's, landing in a live table | 3 | All were right. |
| Lost disks and replaced folders | 6 | No row was lost in silence. One case fails jobs needlessly. |
| Cost | 8 | Five were right. The three that ran whole on a coordinator cost nothing. |
| Files that arrive steadily, in four ways | 245 queries | None was stale. |
| The command on a growing folder | 9 runs | All exited with 0. |

Three kinds of needless staleness were fixed:

| What happened | Cause and fix |
| --- | --- |
| A file that had been open for a second made a new table stale. | The wait was counted from the follower's last look, and a new or idle follower has no recent one. The watch now tells when it heard the file being made. Counting from first sight was rejected, as an old log would look fresh after a restart. |
| After a 33 s outage of the workers, three of four tables were stale. | A round that had no worker counted as a recent try. The first submit now has the files checked. |
| While CSV files came and went every 2.5 s, 9 of 35 pruned queries were stale. | A submit waited 1 s for a loss to be taken, but a refresh now waits 1.5 s for a new file. A submit now waits that much longer too, and 0 of 35 were. A wait of 8 s was tried first. It failed an older case, which expects a stale answer during a slow listing. |

Their tests are in `tests/tables/test_unfinished.py` and `test_outage.py`.

**What is left.** A job that reads every file starves while a CSV folder both gains and loses a file each second, as each
version has lost a file by the time it is taken. 0.3.0 answered all 58 such queries. A shorter wait would count files in
part. A folder that is moved away and made again empty is taken for a lost disk.

## A file with 5,000 row groups of 100 columns

Adding and building it took 234 s of a worker's CPU. The first guess blamed two Python loops over its 500,000 column chunks.
py-spy gave those 30 s (`Witness`) and 22 s (`verify_pages`). The choice of rollups took 100 s, as it ran a query for each
measure, and DuckDB parsed the whole footer for each.

Trying 64 measures in a query gave 160 s. Checking small row groups together then gave 126 s, beside 256 s for the old code
at the same time. Each figure is one run. `verify_pages` stays, as the compiled reader of headers takes only flat columns.
The census of key columns (25 to 35 s) stays too, as splitting its query would read a text file several times.
