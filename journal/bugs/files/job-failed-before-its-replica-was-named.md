# A job failed just after a restore, though a worker had its file

- **Found by.** A long run of the model of files, with seed 42.
- **How it showed.** A job failed with `cannot read logs/part0/88.parquet: it is missing`, just after a restore of a backup
  that was older than a drain. It repeats if both holders of a file are drained and wiped between the backup and the
  restore, and a job is submitted at once. Nothing was lost, and no answer was wrong.
- **Cause.** The restored table names holders that no longer have the file. Only a repair's round tells it of the replicas
  that they handed over. A job that fails on a file has the workers' own folders looked at, which shows nothing of replicas.
  So the file seemed to be as it was, was read once more, and was taken to be damaged, all within a second.
  The model's own step drains only one worker. Its other holder may have lost its replica to the spoilt index of the step
  before, but that run's logs were not kept.
- **Fix.** Before a job fails on a file of the workers' disks, they are asked for their replicas. If one has a sound replica
  that the job was not told of, the job waits for its table to name other copies, and goes on with those.
- **Cost.** One listing of the table's replicas on each worker, for a job that would have failed. If the repair never
  names that replica, the job fails 90 s later than it did, or at its deadline. A keeper that is not connected, or does
  not answer in 5 s, is not waited for.
- **Test.** `tests/repair/test_restored_holders.py`, which holds the repair back, and `tests/tables/test_waiting.py`.
