# A spare replica went on a proof that was a minute old

Found by a review of the care of last copies.

**How it showed.** In a unit test, the copies that were to stay rotted after their proofs, and the spare one was still
deleted.

**Cause.** Each copy's proof was kept for 60 s, whatever happened meanwhile.

**Fix.** A file's copies are read together, and only the next round of the repair may use that.

**Cost.** A proof that its round cannot use is made again. A disk can still fail within that one round, as it can just
afterwards.

**Test.** `tests/repair/test_safety.py`.
