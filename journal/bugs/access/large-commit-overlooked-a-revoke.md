# A commit over very many tables overlooked a revoke

- **Found by:** a reading of the code.
- **Showed as:** it was not seen in a run. A statement that read over about 100 tables could commit just after a revoke of one of them had returned.
- **Cause:** a commit expects each source's mark, and left out those that did not fit.
- **Fix:** each grant, revoke and change of privacy also writes one common key. A commit that has no room for all its marks expects that, and no other commit does.
- **Test:** `tests/access/test_tenures.py`, `test_a_commit_with_no_room_for_its_sources_marks_still_yields_to_their_rights`.
