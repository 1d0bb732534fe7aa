# `--param x=123e4567` was infinity

**Found by** an independent test of the clients, as a lead.

**How it showed.** A short hash was sent as an infinite `DOUBLE`, and `1e-999` as zero.

**Cause.** Python's JSON reader takes a number of any size.

**Fix.** A value with a number that no `DOUBLE` holds is text, as it is in CSV.

**Test.** `test_a_parameter_that_no_double_holds_is_text` in `tests/cli/test_commands.py`.
