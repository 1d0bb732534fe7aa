# A gateway that was out of descriptors denied its owner

**Found by:** An independent test that starved nodes of descriptors.

**How it showed:** A cluster without certificates said that it serves only the account that runs it, to that account.
Other calls gave a plain `Error`.

**Cause:** To ask the kernel whose a socket is takes a descriptor, and a failure to ask counted as a stranger.

**Fix:** That is `Unavailable`, and so is a lack of descriptors in any handler of a link or of HTTP. Nobody is let in
unchecked.

**Test:** `test_nor_does_it_take_its_owner_for_a_stranger`, in `tests/e2e/test_descriptors.py`.
