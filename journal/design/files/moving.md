# A job whose files go after it has published

## The problem

In ten minutes of traffic on a table of 20,000 files, deleting the oldest day failed 3 of 120 jobs.
Each had published an estimate and had yet to scan that day. An exact answer takes minutes on a
real table, so a nightly deletion would fail every long job that it met.

## Options

These were weighed, and only the last was built.

| Option | The job keeps its version | Against it |
| --- | --- | --- |
| Hold files open, so that they outlive their names | Yes | 20,000 descriptors on each worker that may scan them. Nothing for S3, or for a file that another machine deletes from NFS. |
| Count the chunk from its synopses | Yes | Already done where one serves. The jobs that failed were those that none served. |
| Scan the oldest files first | Mostly | It guesses what will be deleted, and displaces the ranking. |
| Drop only the lost chunks | No | The answer would hold the part of the day that was scanned, and so match the files at no time. |
| Move, and keep the runs that lack the lost chunks | No | A snapshot carries one merged run, which nearly always has some of them. |
| **Move, and start again** | No | The work is done twice, and a client sees two versions in one job. |

The five promises hold: each snapshot lists the chunks of the version that it names, and the last
equals a single pass over that version. Only ready snapshots still follow a ready one. What is given
up is that the scanned set only grows. It starts again exactly where `moves` rises, and the client
refuses any other change of version.

A published job moves only when it would otherwise fail. One that has already counted the lost
files ends on its own version, which its earlier bounds were about.

## What it touched

- The job's record names the versions that it has left, so the sweep keeps their lists of paths.
- The route that gave "the job's" paths now takes a version. A new client that read an early snapshot
  would otherwise have cached the new version's paths under the old one's name.
- Such a job is never another's leader in reuse, as its first ready snapshot is of another version.
- The fault harness asked only quick questions of its following tables, so hardly any job there had
  published before its end. It now scans them too, and checks each version's snapshots apart.
- That check was itself wrong at first. With seed 901 a job rightly moved past a rewritten file. Its early
  snapshots had not scanned the file, so they fitted the new edition too, and the move seemed needless.
  The check now tries every fresh edition that they fit.
