# A join to a lake was never accepted while a writer replaced its files

**Found by:** An independent test of the clients and connectors.

**How it showed:** A submit did not return for as long as one file of a Delta table was overwritten twice a second.

**Cause:** A lookup's rows were read again whenever the table had lost a file meanwhile, in case a purge had erased it.

**Fix:** They are read again only if a purge has also begun. Otherwise the job has the version of its submit.

**Test:** `test_it_is_read_again_only_if_it_has_lost_files_beside_a_purge`, in `tests/tables/test_growing_lookups.py`.
