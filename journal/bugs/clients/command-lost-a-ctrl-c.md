# The command sometimes ran on after Ctrl-C

**Found by:** An audit of the clients' old bugs, which sent `foresum query` a Ctrl-C at many moments of its first second.

**How it showed:** Once in about 130 tries it printed an ignored `KeyboardInterrupt`, ran to the end and exited with 0. A
piped shell would have run its later statements.

**Cause:** Python drops an exception that is raised in a finalizer, and loading libraries runs many of those.

**Fix:** While a command runs, an interrupt that is dropped so is sent again. One that comes before the command has been
loaded still ends Python with its own traceback.

**Test:** `test_the_command_ends_on_a_ctrl_c_that_falls_in_a_finalizer` in `tests/client/test_interrupts.py`.
