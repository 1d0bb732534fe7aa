# Setting a file aside removed its last copies

Found by an independent test of files' last copies.

**How it showed.** A file's worker had drained and gone. It was set aside and later accepted, and no disk had it but in
`file-copies/removed`.

**Cause.** Setting aside ended the file, which retired its replicas. It trusted an original that nobody could see.

**Fix.** It is a state of the file's record, in `lifecycle`. The replicas stay until a witness or `remove` ends it, and `accept`
takes it back from them.

**Test.** `tests/repair/test_set_aside.py`.
