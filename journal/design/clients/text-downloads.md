# Spelling a large answer as CSV or JSON

The command wrote JSON at 133 MB/s of the answer's Arrow bytes, against a target of 200. A profile
put half the time in Arrow's string join and a third in its casts. Both release the interpreter's
lock, so the question was how to use threads.

`foresum jobs show --format F -o /dev/null` on 10.6 million rows (339 MB, 64 pages), start-up
included. The 32 cores were oversubscribed, at a load of 50 to 80, so each comparison alternated its
two sides three times, and only figures within a row can be compared.

| Comparison | JSON, MB/s | CSV, MB/s |
| --- | --- | --- |
| One thread, against slices of each page on four threads | 61–78, against 49–57 | |
| Slices, against slices with four pages at once | 117–138, against 85–97 | 177–259, against 170–194 |
| Slices, against four whole pages at once (chosen) | 107–130, against 181–247 | 170–190, against 256–348 |

The first guess was slices, as they need no change in the callers. They lost to one thread: each
page waits for its slowest slice, which on a busy machine is one that is not running. Whole pages
wait for nothing until their turn to be written. The price is that an answer in one page uses one
thread. Slices were not compared on an idle machine, where they may do as well.
