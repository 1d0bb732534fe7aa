# Why a build took three times its CPU

## The problem

On 100 throttled machines, 3.0 billion rows took 51 s to sample and 322 s to build, after 28 s to add. The aims were 30 and
120 s. The pool has 40 cores' worth of CPU, so 120 s allows 1,600 ns a row, and one reading of the bytes takes 19 s.

The coordinator now logs each step, and what the workers' chores cost. That run, in ns a row:

| Writing segments | Reading for samples, then views | Dealing | Encoding packs | Comparing copies | Merging rollups | Drawing | Warming | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 790 | 670 | 220 | 130 | 105 | 70 | 55 | 45 | 2,090 |

That is 157 s of the pool. The machines' own counters showed where the rest went.

- **Moving bytes costs about as much as writing them.** A machine spent 14 to 18 ns of its one core on each byte that it
  received. Over loopback with TLS ours is 4, so most is that network's tunnel. A row is received twice: 32 bytes as a
  parcel, and 20 as the second copy. Slow classes pay for that with time that they would have slept. Fast ones cannot.
- **So the ten fast machines were the tail.** They were saturated for 70 s in which the standard ones were mostly idle.
  I had expected the cheap machines to be the stragglers.
- **Steps ended in barriers.** The first span went alone, and second copies began only after a span's last write: 30 s at the end.
- **Merging rollups is a chain of short steps,** each of which queued behind writes. One lone merge took 36 s.

## What changed

CPU is from eight of the 2,000 chunks in one process, on a busy machine where runs differ by a tenth. Pool times are from
`experiments/synopses/build_model.py`, in which the real coordinator builds on workers that sleep.

| Change | Its gain by itself |
| --- | --- |
| Views are derived in the reading that deals the shards | One reading of three: about 120 ns a row |
| Four spans share a *lane*. A worker has two calls at once, from the earliest steps that have any for it. Copies begin as each call ends. | With the row above and the next, the model went from over 192 s to 153, before it charged for the network. After the samples it was 94% busy. |
| Row samples stop growing at 1 to 2 GB, and key samples at 128 to 256 MB | In the model, samples at 35 s in place of 41, and 160 fewer packs of keys |
| Writing gives way to packs and merges on each worker | In the model, rollups at 101 s in place of 116. The end came 2 s later. |
| Parcels are columns of packed bits, with no room for nulls | 24.5 bytes a row in place of 31.7. Unpacking fell from 127 ns to 75, and packing rose by about 30. |
| Writers are chosen by both their class and the bytes that they must move | Computed: the writing takes 68 s in place of 100 |
| Ids get a bound in place of totals by key, and times are cut by dividing doubles | Writing fell from 535 ns to about 450 |
| Copies are compared by GMAC in place of SHA-256 | 16 GB/s in place of 1.1. **Adding did not get quicker:** it took 28 and 17 s, against 18 and 17. |
| [Rollups](rollup-cube.md) | 1,450 ns a row to 935, for the 13 that traffic chose |
| A review sorts the shards while rollups are chosen | Not measured. The choice takes one worker 7 to 13 s. |
| A worker whose files crowd its page cache drops each after its last reading | Not measured |

The price of the lane is that the newest span is no longer early: in the model it came at 130 s in place of 95.

## The second run on 100 machines

| | Before | With most of the above |
| --- | --- | --- |
| Adding, s | 28 | 17 |
| Then samples, s | 51 | 42 |
| The whole first build, s | 322 | 254 |
| Chores, ns a row | 2,090 | 1,650 |
| The rebuild after 300 jobs, s | 293, as a client waited | 210, from its start |

The model had said 180 s, and nearly all machines were indeed idle by 190. **Two slow machines took the last minute.** The
model's machines of one class were all alike, and real ones differ twofold. A write could not be duplicated until its
worker counted as stuck, which was judged against calls that had all been slow. Before that, fast machines had taken over
writes that were only giving way, which made them receive about a quarter more.

So a lane's calls now have three times the patience, but a worker with nothing to do takes a long call that still waits.
Once two thirds are idle, running calls are judged by what they would take alone. With one machine in 37 at half speed,
the model took 206 s in place of 249.

The rebuild is still dear. Its chores took 1,450 ns a row: 670 to read for the new rollups, and 600 to sort the shards and
merge. Its choice took 24 s beside the traffic. Each choice was also made on a random fast worker, and so by other chunks.
Rollups are now chosen on the same worker each time. That change was not measured.

Reading the path of duplicates showed an old fault. If a holder got a segment as a copy while its own late write went on, the build's
end removed that segment though it had been told to keep it. Repair made it again, so it cost only a copy for a while.

A third run had those changes to the lane, and sent every row through relays, on 99 workers. Samples were packed at 42 s,
and the build ended at 232 s. Relaying took 40 ns a row. The last span's relaying ended only at 197 s, as it ranks behind
the other spans' writes. The rebuild took 195 s, of which the choice of rollups took the first 59 beside the traffic.

## What grows with the pool

| For 1,000 workers and 20,000 chunks | Before | Now |
| --- | --- | --- |
| A relay | Unpacked and packed again parts of 146 rows, which I put at over 220 ns a row | Blocks describe themselves, so it joins them: 15 ns a row on 12 local workers. Slow classes relay most. |
| A worker's peers | Teams changed with each span | The same teams throughout. The median worker has about 220 peers in a whole build. |
| A shallow pack, which needs every worker | 32 dials at a time | 256, as a first packet may take seconds |
| Peaks sent to the coordinator | A table for each of 25,000 segments | One for each of 6,000 calls |
| Samples | 26 GB | 1.6 GB |
| The coordinator | | 117,000 calls, 0.5 GB in, and under 120 s of CPU with the model's own. A summary costs it 0.45 ms, so the first reading is near its limit. |

There are three or four spans at any size, as shards grow in number with the table. With the network charged, the model
builds in 180 s on 100 workers and in 210 to 220 s on 260, where every row crosses the network once more.

## What was not done

| Idea | Why not |
| --- | --- |
| One reading for everything | It saves 120 ns a row, or 9 s, but samples would come after about 60 s in place of 36. The key and the columns are also chosen from the samples. |
| Adding without comparing whole copies | Most machines had hashed theirs in 15 s, and one took 28. Skipping it would let unlike copies count as one chunk. |
| New rollups from shards or from stored rollups | Rollups are by chunk, so shards would need a shuffle. Stored rollups spare the reading only if every new one follows from them, and decoding is 80 of its 570 ns. |
| Deleting samples that shards serve | Weighted rows make a skewed sum ready from 10,000 rows a group, where shards need 1.5 million. Key samples serve until shards exist, and for other ids. Both are capped. |
| Keeping freed memory in the worker's own process | Receiving took 3.2 ns a byte in place of 4.0. That process must give its peak back. |

On one machine of 32 cores, a build of 256 chunks takes 52 s, against 43 for 0.3.0, which stored half as much. With all
cores busy it costs 3,400 ns a row, twice what the chores of one-core machines do. I did not find out why.

**120 s is out of reach on such machines.** Samples need 36 s, of which 22 are the bytes. Dealing with views needs 45, and
writing with its traffic about 70. The next gains would be from storing less: one copy, fewer columns, or no guessed rollups.
