# A raw HTTP write was refused for following another

**Found by** CI, where one of four uploads in a row got 409.

**How it showed.** Upload 8 MB again and again with no `Foresum-Since`, to three coordinators in turn, over connections that
stay open. On a busy machine 88 of 150 were refused with "may have been written since this was sent".

**Cause.** A long request may have waited in a full socket, so for 2 s after any stall of 0.1 s it was dated to the stall, or
to its connection's last reply. That was before the write that it followed. A large upload is itself enough for such a stall.

**Fix.** The stall counts only until the event loop has had enough turns to read all that waited. It does not count for a
connection that has been opened or replied on since, or for a head that came without any body. The same 150 uploads then had
no refusal, on a busier machine.

**Limit.** A coordinator that hears of a write over 50 ms late, or is stalled as the next arrives, still cannot tell which
came first without trusting clocks. It refuses, and says to send the write again.

**Tests.** `tests/http/test_arrivals.py`. The test that failed, in `tests/tables/test_writes.py`, rested on those 50 ms, and on
a sleep for its request's arrival. It now reads through each coordinator before writing there, and sends the head itself.
`test_a_bare_write_follows_one_that_its_coordinator_has_yet_to_hear_of` forces the case that it met by chance.
