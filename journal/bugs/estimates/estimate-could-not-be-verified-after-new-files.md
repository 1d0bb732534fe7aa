# An estimate could not be verified once its table had gained files

**Found by** the record of power cuts for 0.6.0, where `verify` refused one estimate of 54. An independent test then showed the same
with no fault: eight new files and half a minute were enough.

**Cause.** A recount could only read stored packs, and packs are merged and removed as a table grows. No ended job keeps them.

**Fix.** If no holder has a pack, the coordinator has each of its chunks drawn again where the file is, by the job's pinned recipe or
view, and one worker packs those rows in memory and reads them. The count of rows must be the pack's. Keeping packs for every kept
job was the other option, but that would pin several tables' worth of samples, and would not survive a lost disk.

**Cost.** Such a verification reads each file once for each layer and view that the estimate used.

**Open.** Pointers go by a row's place in its pack, so a pack that also had rows of since-deleted files is not drawn again for them. A
snapshot from before its job moved to newer samples does not record the samples that it had.

**Tests.** `test_an_estimate_is_verified_from_the_files_once_its_samples_have_gone` in `tests/e2e/test_verify.py`. The forced
differential rounds now draw every pack again for each snapshot that they verify.
