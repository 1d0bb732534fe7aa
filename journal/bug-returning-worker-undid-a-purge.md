# A forgotten worker brought erased rows back

**Found by** a reading of the known issues, and shown by an independent test.

**It showed** as erased rows in fresh answers, after a worker that had been forgotten returned with its copy of a removed file.

**Cause.** The survey took that file for a new one.

**Fix.** A table remembers the holders that it has forgotten, and a purge marks them with its time. A file of theirs
that is older, and that the table does not have, is left out. The table is stale and names it, until it is deleted or
touched. To keep the removed paths instead would not do: a path may itself be the erased value. A disk that is
restored from a copy has new change times, and is taken as new files.

**Test.** `test_a_forgotten_worker_holds_up_no_purge_and_brings_back_no_file`
