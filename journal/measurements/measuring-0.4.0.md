# Measuring 0.4.0, and checking the upgrade

[The manual](../../docs/reference/benchmarks.md) has the figures. This entry has what they leave out.

## Which commit each figure is of

| Figures | Commit |
| --- | --- |
| Lone drill-downs against the peers, and the first seven crowds | `f4ef7354` |
| Joins at ±2%, TPC-H and `COPY` | `801b9847` |
| The last three crowds, shards against 0.3.0, significance, fixed cost, joins at ±10% and interfaces | `d46758b7` |
| The three versions in turn, the small worker, and predictions | `3145fe34` |

## What went wrong in the measuring

- Every round of `crowd.py` had played one seed, so only the first was unseen traffic. Each round now has its own.
- To check 600 answers takes five times as long as the round. A time limit on the whole script therefore cut the first three starts short, after 3, 2 and 2
  of their four rounds of all kinds. The cut rounds gave no figures, and ClickHouse may have played their jobs, so its 28.2, 15.5 and 14.9 s pair with nothing.
  Three more rounds were paired. ClickHouse's time varies with the seed, so only those give a ratio.
- The crowds' answers were checked against a DuckDB table that was loaded from the files, which is quicker than the files.
- The ten crowds were all exact in 7.5, 8.2, 10.3, 10.7, 6.2, 6.3, 6.7, 9.9, 8.1 and 6.0 s. The host was contended during the first three, and during the first run of lone jobs.
- The generator was stopped at 11,088 of 20,000 chunks, so the fixed cost was not measured at the size of its aim.
- `interfaces.py` hung. The page takes the same query within half a second for a double click, and the script did not wait that long.
- One of the first version's 300 answers differed from DuckDB's. It was not looked into.

## What has become dearer

The jobs that 0.3.0's rollups mostly answered cost 1.38 times as much on ads, and 2.35 times on parcels. Thirteen `plain` jobs on ads were ready for
120 millionths in 0.3.0 and exact for 894. They are now exact for 310, and no sooner ready. These are single runs, and the cause was not traced.

A large answer's first rows reach HTTP clients 60 to 77 ms after it is computed, and the page 106 ms after. In 0.1.0 that took 24 and 38 ms, on another machine. The releases between were not timed.

## The upgrade

Each of the four earlier releases was installed, and ran three coordinators with TLS over 9 million rows. It stored a table with its synopses, an upload, four finished jobs,
one that could not finish, and a backup. From 0.2.0 on it also stored private uploads, a grant on a column, a view and a made table. This release then opened the folder, and
restored the backup into one coordinator. Old answers read back and passed `verify`, the running job ended rightly, new answers matched DuckDB's, and another user could read no more than before.
0.3.0 refused the upgraded folder.

The examples of 0.3.0's README and tutorial ran word for word, and so did 35 blocks of its other pages, with paths and tables supplied. Two more were refused, as the CSV
file made for them had a separator in doubt, and 0.3.0 refuses that file too. Examples that need other hosts, S3, certificates or systemd were not run.

## Old bugs

The 200 old reproductions ran at `d46758b7`, and 187 passed, as many as in [the last such run](../design/files/checking-old-bugs-and-needless-staleness.md).

| Scripts | How they ended |
| --- | --- |
| 2 | They report their bug, as they do on 0.3.0. A restarted coordinator waits for a dead one until it is written off. A second worker of one name does not join, and the script counts its files as missing. |
| 1 | It reports that an absent worker with no files leaves answers fresh, which is intended. |
| 6 | In a refusal: two that read the engine's settings, integer `/` over Postgres, a stale `CREATE TABLE AS`, a raw write, and a false footer. |
| 4 | They showed nothing. One looks for held state at its old path. One cannot subtract an exact answer's decimal from a float. One waits for a worker that does not join. The last, on a statement under a reused job id, was stopped after 900 s: it repeats a raw write without `Foresum-Since` until that is accepted. |
