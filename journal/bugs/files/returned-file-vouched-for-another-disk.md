# A file that was back from a lost disk vouched for the disk that had stood in

**Seen.** In `faults.disks`, a file on a replaced disk was in doubt, and not lost.

**Cause.** A folder was not checked for a change of disk if any file of the table was still in it. But the old disk was back, so its
file was there, and the file that had been written on the stand-in disk passed for one that had vanished. With a witness, or on shared
storage, it passed for deleted, and fresh answers lacked its rows. The harness hid that, as it went on to give the file up.

**Fix.** A file that was lost is no sign for those that were not. The harness has its old workload again, and now requires "lost".
