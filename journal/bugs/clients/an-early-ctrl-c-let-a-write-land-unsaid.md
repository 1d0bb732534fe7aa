# An early Ctrl-C let a write take effect, and nothing said so

**Found by** an independent test that sent SIGINT to `foresum query` at several delays after its job was listed.

**How it showed.** In 2 of 12 tries the command exited with 130 and no message, and the table or the files were there.

**Cause.** An interrupt was handled only during the submit, and while the job was followed. Between the two the command
imports its display, and an interrupt there cancelled nothing. Nor was one noted while the report was written.

**Fix.** Both places now do as `Connection.query` does: cancel a running job, or say that it is too late.
Further tries found a gap as the submit's reply is decoded, which now notes that the write has been sent.

**Test.** `test_so_is_one_that_comes_before_or_after_it_is_followed`, in `tests/client/test_writes_told.py`.
