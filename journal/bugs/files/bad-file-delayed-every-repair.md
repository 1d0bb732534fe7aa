# One unreadable file delayed the repair of all of a table's packs

- **Found by.** A trial of a pool that loses machines. In a table that was ten minutes old, a repair took six minutes.
- **Cause.** A table had one clock for all that it lacked. Each vain try of the bad file doubled its wait, up to an hour. Steady
  losses of workers did the same, as the clock was reset only when nothing at all was lacking.
- **Fix.** Each lost pack has its own clock, and the unread files have another. A wait doubles only for what a build did not
  make good. In the trial, the packs are now back 16 s after the loss.
- **Test.** `test_a_file_that_cannot_be_read_delays_no_lost_pack`.
