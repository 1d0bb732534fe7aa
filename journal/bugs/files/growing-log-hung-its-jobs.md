# Jobs on a text file that was being appended to never ended

**Found by** an independent test of the clients.

**It showed** as a job with no snapshot after 240 s, while a program added ten lines a second to a JSON Lines file.

**Cause.** A file had to hold still both for its inspection and for its scan, which a log never does. A job waits for a
file that is being written, and began that wait again each minute.

**Fix.** A chunk may be the start of its file. A scan copies that many bytes, proves the copy by its fingerprint, and
reads it. If the table's chunk is the start of a file, a refresh inspects a copy of its whole lines. The fingerprint of a
large file covers only its ends, which proves nothing once its stamp has changed. So a file that has been seen to grow is
hashed whole from then on. A job whose text file is still being written in some other way after 60 s fails by its name.

A join takes such a file once a refresh has taken it anew. A submit that needs a table's rows pins the version whose rows were
read, as the next one would lack them again.

A file that is new to the table must still hold still once, or each export in progress would be counted in part.

**Cost.** A copy and two hashes for each read of a file that has grown in the last hour, or since the job's version.

**Test.** `tests/tables/test_growing.py`, and `test_a_text_file_that_never_holds_still_fails_it_in_the_end`
