# A write that a pooler held back undid a later upload

**Found by** a review of the known bugs.

**How it showed.** A pooler served another client and then sent an old `DROP`, which dropped the new table.

**Cause.** A write with `autocommit` was dated by the connection's last reply, to whomever that went.

**Fix.** It is dated by the revision at the connection's start, or at its last refusal of that name. The connection's
own writes do not count against it. A read of the name cannot date it, as that may be another client's. A pooler that
reorders two writes to one name on one connection is still the client, as far as Foresum can see.

**No fuller fix exists.** Take two histories. In one, a `DROP` is given to a pooler, an upload is confirmed, and the
pooler then opens a connection and sends the `DROP`. In the other, the `DROP` is first written after the upload, on a new
connection. Foresum gets the same bytes at the same times, and must obey the second. So it obeys the first. Closing the
connection after a refusal only leads to this case. A `COMMIT` that is sent after its write was answered is dated by that
answer, and is safe.

**Cost.** One `40001` if the name has been written elsewhere since then.

**Tests.** `test_a_reply_to_another_client_of_a_pooler_dates_no_write` in `tests/postgres/test_holding.py`.
