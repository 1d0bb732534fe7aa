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
