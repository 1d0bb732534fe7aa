# With no quorum, a coordinator copied an erased blob and died, and the purge did not list it

**Found by:** A reading of the fix for starting coordinators, then shown on three real coordinators.

**How it showed:** One coordinator was down through a purge. A clean one was killed, and both were started. The clean one copied the
erased upload, and was killed before its etcd had started. Once it was written off,
the purge ended with nobody absent, while its disk held the rows.

**Cause:** A purge learns of a start from the member's barrier, which cannot be written without a quorum.

**Fix:** After its sweep, a coordinator writes the barrier of each other one that is not serving. One that is serving has written its own.
It does so once for each purge and each start, so that two which cannot hear each other do not list each other for ever.

**Cost:** A clean coordinator that is down while another cleans up is listed as absent again, even if it has copied nothing.

**Test:** `tests/purge/test_starting.py::test_so_is_one_that_is_gone_and_may_have_copied_before_it_could_say_so`.
