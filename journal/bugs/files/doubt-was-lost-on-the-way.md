# Numbers in text were still ordered as text after `if`, `UNPIVOT` or a copy

Found by an independent test of tables' files.

**How it showed.** The greatest of 900, 1200 and `-` was '900' through `if()`, `UNPIVOT`, a made table, or beside a
`SUMMARIZE`. A comparison with `'99'::VARCHAR` counted by text. 0.6.0 had refused to add the file.

**Cause.** The tracer did not know `if` and `unpivot_list`, measured only bare constants, and skipped any query with a
`SUMMARIZE`. A made table keeps no doubts.

**Fix.** It follows the two functions, reads cast constants, and skips only an aggregate like a summary's. A write is
refused if it stores what 0.6.0 refused to add. Copies of other doubtful text are still plain text: see
design/files/doubtful-text.md.

**Test.** `tests/tables/test_doubts_handed_on.py`.
