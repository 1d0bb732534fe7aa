# The checks of 0.6.0

No check found a wrong answer or a loss. All ran on part of a machine of 32 cores, at a load of 40 to 190, so their times say
nothing. Every run that failed or was stopped is listed.

## Files that change

| Check | Commit | Result |
| --- | --- | --- |
| `faults.replicas`, 85 steps | a4e23126 (seeds 42, 6101 to 6107), 9c8abb5b (6108 to 6120), 29ac3fa5 (42, 6401 to 6403) | All 25 runs passed. |
| Files that come and go on two workers under cuts, crashes and drains, 300 s | a4e23126 (42, 6201 to 6211), 9c8abb5b (6212 to 6220), 29ac3fa5 (42, 6401 to 6403) | All 25 runs passed. |

Seeds 6101 to 6103 were first started with 60 steps by mistake, and stopped within ten.

## Random queries

**The older tests did not aim at this release's shortcuts.** In 1,500 queries `sharded` used no sharded rollup and no pointers,
and no test counted whether a read was spared, sifted or shared. `tests.differential.forced` now forces each in turn, and
fails a round that never used its own. Lower thresholds alone gave too few uses: one job in 60 read a sharded rollup, as the chooser's prices
are in seconds and a small table costs none. So the nodes get other prices. No pass was shared until the workers were throttled
and most of the queries were ready from a wave.

At a8f84708, 30,500 queries from new seeds were compared with DuckDB:

| Test | First seed | Queries | What they used | Differed |
| --- | --- | --- | --- | --- |
| The variants | 32000000 | 5,000 | DuckDB answered 4,600. Each other variant was asked 480 or more. | 0 |
| `nested`, in one process | 32001000 | 9,000 | 27 were refused, for a `UHUGEINT`. | **1** |
| `joined`, in one process | 32002000 | 6,000 | | 0 |
| `sharded` | 32004000 | 1,500 | 236 had waves, 258 slices and 105 scouts. | 0 |
| `forced`: sharded rollups | 32003000 | 1,500 | 793 jobs read one. | 0 |
| Pointers | The same | 1,500 | 146 jobs had an estimate that rested on row groups. | 0 |
| Cached plans | The same | 1,500 | 789 plans were recalled. | 0 |
| Sparing | The same | 1,500 | 2,300 reads left out idle leaves. | 0 |
| Sifting | The same | 1,500 | 194 reads dropped groups. | 0 |
| Shared passes | The same | 1,500 | 265 reads were shared, 163 of them among jobs that were not urgent. | 0 |

In the last seven rows every early bound held too, at a confidence of 1 - 10⁻⁹. Earlier, at 36d35eef, 10,020 queries from seeds
31000000 and up all matched.

**The one that differed is a tie.** Seed 32001034 has `lag(count(*)) OVER (ORDER BY count(*))` over groups of a union, and every
count is 1, so SQL lets any row come first. The checker expects the least key's. With a `mode` beside it the query is cut into fragments,
and as nothing above reads the key, the other values decide. The manual [allows that](../../docs/guide/sql.md#ties-and-order),
and 0.5.0 gives the same rows. The checker is not mended, so that run exits with 1.

## Fixed queries and old bugs

| Check | Commit | Result |
| --- | --- | --- |
| TPC-H at scale 0.3, and TPC-DS at scale 1, on three workers | a4e23126, a8f84708 | All 22 and all 99 were right, both times. |
| The 360 reproductions of earlier bugs | a8f84708 | 357 passed. The other three are known not to: each asks for a guess that could lose a write or hide a lost disk. |
| The 160 outside cases | a8f84708 | 157 passed. See below. |
| Six scripts that play users' work | ef1c3feb | 33 of 35 steps passed. Macros are not built, and Ibis 12's `sql()` [sends a `DROP` with no name](../design/sql/writing-tables.md). |

- **One case contradicts a new rule, and the product is right.** It writes a counted file's very bytes twice more beside a half-written file,
  and expects all three to count. Those now make the table stale, as they could be one file that is being moved. With other rows in
  each file, the case passes.
- **Two cases ran out of time,** at 240 and 300 s, while the whole suite ran on the same cores. Each was run once more to learn why. One compiles
  the loops twice, and took 143 s. The other samples a file of 5,000 row groups, and took 153 s, against 126 s on 0.5.0 beside it.

Earlier runs, with about a hundred threads waiting for five cores, showed little. The cases were stopped after 23, of which four ran out of time, and
the upgrade tests after 11, with no failure. Four of the six scripts gave up on a coordinator that was not up within 8 s.
Four of 36 reproductions lacked git's history or a package index, and passed once they had them.

## Upgrades and wheels

| Check | Commit | Result |
| --- | --- | --- |
| `tests/upgrade`, with the six `format-` fixtures written afresh by eb3b88d, d0a1b31, a6e9d82, 067acf40, b381b0fb and a7701d6a | a8f84708 | All 112 passed. |
| `faults.replicas --release`, 17 steps from the replicas of 0.4.0 and of 0.5.0 | 36d35eef | Both passed. |
| `scripts/try-wheel.sh` on Python 3.11.7, 3.12.15 and 3.13.16, the last two with numpy 2.5.5 | 9c8abb5b, 29ac3fa5 | The README and the tutorial ran on all three, both times. |
