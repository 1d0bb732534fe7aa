# The systemd unit would have undone a drain that had failed

Found by a review of the care of last copies.

**How it showed.** By reading: a failed drain exited with 1, and the unit has `Restart=on-failure`.

**Cause.** A crash and a failed drain had one status.

**Fix.** A failed drain exits with 3, which the unit does not restart.

**Test.** `tests/repair/test_hand_overs.py`. It compares the status with the unit, and does not run systemd.
