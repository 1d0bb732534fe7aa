# After Ctrl-C, a piped shell ran its later statements and exited with 0

**Found by:** An independent test of the clients.

**How it showed:** A `DROP` ran after the query before it had been interrupted. Before a first snapshot, `foresum query`
exited with 1.

**Cause:** The shell ignored that the query had been cut short.

**Fix:** It ends there. Every command exits with 130 after Ctrl-C.

**Test:** `test_ctrl_c_ends_a_piped_shell_before_its_next_statement` in `tests/cli/test_reading.py`.
