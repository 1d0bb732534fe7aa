# An erased file counted again once it was compressed, or unpacked

**Found by:** a review of the known limits of purges.

**How it showed:** An erased CSV file came back compressed, and was counted. So did an erased `.gz` that was unpacked.

**Cause:** A file was known only by its stored bytes.

**Fix:** Compressed text is also known by a hash of what it unpacks to, in the form that the plain file has. So a good
file that is packed anew is no longer recorded as erased either. One whose stored bytes have counted still counts, as
0.4.0 may have erased the plain form of a log that was only rotated.

**Cost:** A compressed file is unpacked once more as it is inspected.

**Left:** A compressed file that was last inspected by 0.4.0 is known only by its stored bytes. Rows that come back in
another order or format count, and no fix can work: after `zoe,1` is erased, a new file with that row may be an old export
or a new event. The bytes and the history are the same, and one must count while the other must not. Hashes of rows would
keep the good file out, and anyone who guessed a row could confirm it from them.

**Test:** `tests/purge/test_repacked.py`, and an expected failure in `tests/purge/test_traces.py`.
