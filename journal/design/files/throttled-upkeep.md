# How many refreshes and builds run at once

A fixed limit is wrong twice over. A refresh may only be waiting for slow storage, and a build for an absent worker, for any length of time.
A few of those would hold up every other table, and break the promise of 30 s. So one that lasts must stop counting at some point.

The trials had 600 tables of one row, a new file in each, one coordinator and a busy machine. A query of a quiet table was repeated.

| One stops counting | The quiet query | Why |
| --- | --- | --- |
| After 1 s if the loop is on time, and after 10 s anyway | No answer in 20 s | The front had 143 threads, and builds took up to 40 s. The slower they were, the more were let in. |
| After 1 s if the loop is on time and the process under half busy. Otherwise after 10 s, and 10 s more for each that no longer counts | 0.2 to 1.1 s, and once 4.2 s | Taken. This trial also had the passes over all tables mended, so the gain is of both. |

The wrong guess was that a full process has a late loop. Threads give up the interpreter every 0.2 ms here, so it hardly does.

Builds also give way to refreshes, since a table with no samples is only slower, and one without its file is stale. One build always runs.

With that, 400 tables caught up in 22 to 34 s. 1,200 on three coordinators took 107 s, and queries of tables that were still in line took 1 to 6 s.
One job was adopted meanwhile, so some coordinator may once have looked unfit. That was not traced.

Left open: a refresh of a tiny table costs the front up to 0.1 s on that machine, so a coordinator takes only about twelve a second.
