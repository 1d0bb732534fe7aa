# A quoted value was taken for a damaged spill

- **Found by.** An independent test of the fixes to admission and to machines' faults.
- **How it showed.** A cast failed on a text that held `Computed AES tag differs`. The job was tried again for ever.
- **Cause.** Those words, and the name of the limit on spills, were sought anywhere in an error, which may quote
  values.
- **Fix.** The message must begin as DuckDB's own does.
- **Test.** `tests/executors/test_quoted_errors.py`.
