# An erased file counts again if it is written anew (open)

**Found by:** a review of the known limits of purges.

**How it showed:** An erased CSV file came back compressed, and was counted.

**Cause:** Its bytes are new, and a purge is not told which rows were erased.

**Fix:** None. No general one can work: after `zoe,1` is erased, a new file with that row may be an old export or a new
event. The bytes and the history are the same, and one must count while the other must not. Hashes of rows would keep
the good file out, and anyone who guessed a row could confirm it from them. A hash of the decompressed bytes would catch
a whole file that is only compressed anew. That was not tried.

**Test:** an expected failure in `tests/purge/test_traces.py`.
