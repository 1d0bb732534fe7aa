# A log went stale over a string that no query read

Found by an independent trial of bugs that other engines' users reported.

**How it showed.** A new OpenRTB file had the version "9.3" after "16.1", and was left out.

**Cause.** The doubt was a refusal of the file.

**Fix.** It is a refusal of the queries that order the field.

**Test.** `tests/tables/test_doubtful_order.py`.
