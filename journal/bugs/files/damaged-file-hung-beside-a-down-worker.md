# A job on a damaged file hung while another holder of the table was down

**Found by** an independent check of the last fixes.

**It showed** as a job that still ran after 300 s. With no worker down it failed in 1 s.

**Cause.** A file counted as damaged only once the whole table had been checked, which needs every holder.

**Fix.** It is enough that the file's own holders have listed it as it was.

**Test.** `test_a_damaged_file_fails_its_job_while_another_holder_is_down`
