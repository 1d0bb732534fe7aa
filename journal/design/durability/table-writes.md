# Table writes take effect once and in order

## The problem

A client leaves a paused coordinator and repeats its call elsewhere. The coordinator wakes, finds the
call in its socket, reads the entry afresh and commits: compare-and-swap does not help, as the read is
new and only the wish is old. An old upload, drop or replace undid a newer one in 9 of 9 trials.

## Options

| Option | Stops a repeat | Stops a call that was given up | Bounded state | Cost |
| --- | --- | --- | --- | --- |
| The call expects the entry's revision | Yes | Not after a write that changed nothing, nor after add and drop | Yes | A client cannot tell its own success from another's write |
| A receipt for each call | While it is kept | No | Only by trusting a time limit | One key |
| A deadline in the call | By clock | By clock | Yes | Trusts clocks |
| Receipt, plus a revision checked against a mark and a floor (chosen) | Yes | Yes | Yes | One read before each write |

A coordinator also checks that the caller is connected, between its read and its commit. That alone is
not enough, as a partition hides a hang-up, but it serves `curl`, older clients, and submits, which
cannot afford another round trip. Forgetting a deleted job's id raises the fence that submits expect.

## Writes that name no revision

A hang-up is hidden by a proxy, by a broken network, and by a client that leaves its socket open. So
such a write is given a revision: the one that its coordinator's mirror had 50 ms after it arrived.

| Option | Why not |
| --- | --- |
| Require the header, or redirect to a URL that has it | Every `curl` line in the manual would stop working. |
| Prove that the caller is there, with a `100 Continue` | A proxy answers for it, and some take it for the reply. |
| The revision when the handler starts | A paused process starts it after waking. |
| The revision at arrival, by the kernel's clock (chosen) | It cannot see a delay before the request reaches the machine. |

The clock only chooses the revision, and the fence is still the ledger's. With no 50 ms, a script that
writes through each coordinator in turn could be refused for its own last write.

## What each part gains

Of 1,000 schedules of `simulation/tables.py`, those that break with one part taken out:

| Without | Broken |
| --- | --- |
| All of it, as in 0.1.0 | 835 |
| The receipt | 705 |
| The floor | 171 |
| Checking the mark | 68 |
| Expecting the mark in the commit | 10 |
| Nothing | 0, of 10,000 |

## Wrong guesses

- Only calls that change something seemed to need receipts. But a drop of nothing, or an add that was
  refused, succeeds when it is repeated later.
- A call from below the floor was first told to try again. Its receipt may be gone, so that could
  carry it out twice. It is refused.
