# Decisions rested on the words of messages

**Found by** a review of the design, by reading.

**How it showed.** A job of stages told only of the stage whose message sorted last, so one that waited for a lost
holder could go unseen. A job of fragments that was retrying counted towards overload, as its words came after a
semicolon. A value or a file's name that held one of the phrases could change what was done: over Postgres, a failed
cast of the text `no table` had the SQLSTATE of a missing table.

**Cause.** What a job waits for, why it stopped, whether a token was bad and when to try again crossed between processes
only as sentences, which the other side searched.

**Fix.** A job's `Note` has what it `awaits`, and that reaches the ledger. An error's `crossing` attributes go with it
over links and HTTP, so the protocol between nodes is now 7. Where a library gives only words, one function turns them
into a type.

**Test.** `tests/test_wording.py` lists those functions, and fails if any other reads a message.
