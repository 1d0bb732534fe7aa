# An output file lost its private mode

**Found by:** an independent test of the clients.

**How it showed:** `foresum query -o` over a file of mode 600 left one of 644.

**Cause:** The draft that replaces the file was made with the default mode.

**Fix:** The draft is made with the mode of the file.

**Cost:** None.

**Test:** `tests/cli/test_output_mode.py`.
