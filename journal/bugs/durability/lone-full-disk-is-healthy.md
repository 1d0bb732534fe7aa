# A lone coordinator with a full disk was healthy

**Found by:** A second independent test of the operator's tools.

**How it showed:** `/health` gave 200 while every submit failed.

**Cause:** It read the ledger's copy in memory.

**Fix:** A failed commit is a problem in `/health` until one succeeds. The coordinator tries one each second
meanwhile.

**Test:** `test_a_lone_ledger_says_when_it_takes_no_writes_and_finds_when_it_does_again`, in
`tests/ledger/test_damage.py`.
