# A store that outlives workers

**The problem.** A shard has two copies, both on workers. At 32,768 shards a rack of 40 takes both copies of about six, and one lost shard costs a reading of the whole
table. A pool that is replaced, or shrinks to nothing at night, loses everything. Meanwhile `system.synopses` said `stored`.

**What was built.** `synopsis_store` has a file for each committed pack and segment. It knows nothing of kinds, so a new kind of synopsis needs no code for it. The options
below were weighed by reading the code. None of the losers was built or timed.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| When is a piece copied? | After its commit, by a repair round, or by `wait()` | In the build: an outage of the store would then stop builds, and a sweep would have to spare uncommitted pieces. |
| Who knows what is there? | A listing, kept for five minutes | A list in the synopsis: a commit for each batch, and planners load every version. |
| How does it come back? | It is put on one worker, and the old repairs take it from there | The store as one more holder: every fetch, and both planners of moves, would need a case for it. A segment goes to the worker that repair would choose, so there is no extra hop. |
| What stops a needless build? | A build first waits while stored pieces are coming back | Teaching each of the four things that ask for a build about the store. |
| Two clusters, one store | A folder for each ledger | One shared folder: each cluster's sweep would delete the other's pieces. A restored cluster so builds afresh. |
| Is the volume mounted? | The cluster's folder is made once, and the ledger says so | Making it whenever it is missing: a purge would then be clean beside the unmounted copies. |

**A wrong guess:** that a piece's id is never used again. A pack's id is a digest of what settles its rows, so a rebuilt pack has its old id. The first test of
"nothing was built" compared ids, and could not fail. It now watches for any file being opened, and the test of damage is its control.

**Damage.** A segment's pages are checked only as they are read. A damaged copy in the store would so be fetched, found bad, dropped and fetched again for ever. Each piece
is therefore checked whole in both directions, and a bad one is deleted, which lets the build go on.

**Not built.** While a shard is on its way back, exact answers still read the files. Early ones [use the other shards](../../bugs/synopses/lost-shard-and-quick-jobs.md).

**Compiled loops are shipped, not fetched.** Code from the store or from a peer would let whoever can write there run code on every worker. So the image compiles for two
levels of x86-64, and a machine takes the best that it can run.
