# The life of a file

## The problem

Of 57 bugs in replicas since 0.4.0, about 21 came of guessing whether an unseen change was a deletion, a loss or a restore.
Each was mended by a further guess: change times of folders, a record of listed stamps, mount ids in `/sys`, hashes of rows to
prove a compaction, marks of inodes, and flags on replicas' labels. 0.5.0 still had five known ways to a wrong answer or a
destroyed last copy. The likeliest needed one fault: a worker that was down during a compaction came back, and a sum of 11 was 22.
`resurvey` had 144 lines and 13 parameters, with calls to workers between its rules, so no sequence of events could be tried
without a cluster.

## The rule

Only a witnessed deletion or rewrite, or an operator, ends a file. Anything else leaves it as it is and
makes the table stale. `evidence` gathers facts, `lifecycle.decide` is a pure function of one path, and `outcome` works out the
commit. An announcement by a writer would be one more field of `Facts`, much as `accepts` is.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| Where does a file's record live? | One ledger key each; one blob of all files; what exists, plus tombstones | The last. A counted file already has its `Chunk`, and a dropped table's have labels in `History`. A blob of 20,000 records would be written at each commit. A tombstone is 21 bytes of digests, so it spells nothing that a purge must remove. |
| How are tombstones bounded? | By age; by count; until every holder is seen | By count, in two kinds of 65,536: those with a copy out of sight, and the rest. One list would let routine deletions push out the very ones that matter. With the list of retired replicas, now bounded too, the record stops at 3.7 MB under steady deletions, and at 5.1 MB if both kinds fill. |
| What if one is let go while a worker needs it? | Nothing; keep all until it is back; doubt files older than the last one let go; a bookmark for each absent worker | The last. "Nothing" was built first, and growing logs then pushed out a compaction's tombstones: a sum of 11 was 22 with no word. Keeping all has no bound, as some workers never return. Doubt by age would refuse every old file of a table that is added again. A bookmark that is passed makes all that its worker brings back doubtful. So that logs do not cause that, a path's earlier versions fold into one row. A disk that is unmounted under a running worker has no bookmark, as its return cannot be told from new files. |
| Who is a witness? | The coordinator, by the worker's process id; the worker, by its memory | The worker. A machine that is restored with its memory keeps its process id, and a pinned table is looked at too seldom. |
| Does a witness outlast its process? | Never; always; if the disk cannot have gone back | The last: the same boot, the same folder, and the same file system as the record. "Never" was the first plan. But then deleting a file whose only holder is restarting needs an operator, though nothing can have been rolled back. |
| May an ended file be put back? | Never unasked; always, if a worker saw it arrive; only where its end was seen | The last, and only if no copy was out of sight. "Never" stops a job that is run again and writes the same bytes. "Always" lets a backup undo a compaction. The condition came of a review: an `rsync` from the returned worker brought the parts back. |
| Is a rewrite on a stopped worker taken? | If it is later and on the same disk; only with a witness; or also if it begins with the old bytes | The last. The first was built first, but a disk that is rolled back and then written to passes that test. The second makes a growing log need an operator at each reboot. |
| A replica that is set aside | Leave it out; count it in doubt | Count it. Both are stale, but a counted file is repaired and drained like any other, and needs no commands of its own. |

## Wrong guesses

- The proof of compactions by hashes of rows looked worth keeping. It only saved a command in a case that is now rare, for 120 lines.
- The plan was to clear a dropped table's record in the commit that adds the next. That could undo a purge of the dropped name,
  as nothing guards `History` while there is no entry. So the record is believed only while the name has no table, and the next drop
  marks what is left of it as in doubt.
- Striking a deleted original before the survey lost the deletion, if a new file at its path then proved unreadable. A path that a
  survey cannot take now stays exactly as it was.

An independent model on real processes then found eight more in the first draft:

| Guess | What went wrong | Now |
| --- | --- | --- |
| A message may offer a glob that covers its files | It covered an old export beside them too, which then replaced a correction | It names one path, or a flag for doubts alone |
| An intact original ends a doubt | It was the copy that a compaction could not reach | Only a copy that is put back does |
| A deletion beside an intact original is tidying | The same, if both were first seen together, as in a pinned table | It is a doubt if that holder has restarted since the other was last seen |
| `forget_absent` may go on settling doubts | It settled those on live workers | It settles none |
| `remove_doubted` may end what its own refresh finds | Nobody had been told of those | It ends only doubts on record |
| A path and a hash know a returning file (two cases) | A log had grown, or been rotated, while its worker was away | Its holder and inode know it too, at that worker's return |
| A doubt may end with its table | A drop, a replacement or `forget_absent` let the parts back in | An add inherits it, and a file that leaves in doubt gets a tombstone |

## Between a drop and an add

A drop kept labels only of files with several copies. So a rollback that then took a lone file was never told, and nor was one
that brought back a lone file which had been deleted since the drop. A drop now keeps a label of every file. An add under any
name, or a replacement, asks the holders about those that it lacks.

| Option | Why not |
| --- | --- |
| Count the file in doubt, as a live table does | There is nothing to read, and a label has no summary. Every job would fail until it was settled. |
| A stale table without the file | It needs a new kind of doubt, with no chunk, through every survey. An operator is at hand during an add. |
| Let `forget_absent` settle it | It is passed for other workers, and would hide the loss. It settles only lost disks, files that absent workers have, and losses that were told. |
| Excuse a source of which no file is left | A disk may go back to before them all. |

So the add is refused, until `accept` covers the path. A witness, a tombstone, retention, a rename or growth excuses a file.
The cost: a machine that restarts between the drop and the deletion is no witness, as it has not listed the file since.

The add was at first held only to files with no replica, on the guess that a replica would be there to take back. But a drop removes the
replicas of a file whose original is in sight, and others can be lost. It is now held to every file of which no live worker has a sound replica.

## A deletion on only some holders

A compaction that failed to reach one holder counted twice, unless that worker had also lost its coordinators, which takes 8 s. The guess was
that a worker which coordinators can reach is one that its users can reach.

| Option | Why not |
| --- | --- |
| Notice shorter cuts | Any limit leaves a shorter cut, and the cut may be only between the user and that worker. |
| Doubt every such deletion | A move, a tidied disk and a deletion that takes a second to reach all holders would each make a table stale. |
| Doubt it if a new file came at about that time | A compaction may delete first and rename later, and in a busy table a file has always just come. |
| **Doubt it once a later file may have its rows** | Chosen. Ranges that are apart prove that two files share no row, so logs with times seldom need an operator. |

It was first held only to files with higher ids. But parts and their merged file may come in one survey, where ids go by name, and that gave 22 for 11.

The cost: in a table whose files overlap in every column, a move between workers needs `keep_doubted` once another file comes. The add's own files are not
held to each other, so that a table which never changes stays fresh when a copy is deleted. An add in mid-compaction is thus still a case that files cannot tell.

## What the search of sequences showed

`tests/repair/test_lifecycle.py` tries every sequence of six of 24 events on two holders. It catches each of four planted
guesses. It found one fault: when a copy of the counted bytes turned up, absent originals were struck off, so a deletion on one of
them was never seen. They now stay named. It also marked out what no rule can know, which it leaves out:

- Bytes that the table never had, at the path of a deleted file, are a new file.
- A change to a copy that no survey has ever seen, or one that goes with its disk before any has, leaves no trace.
- A file that is put back while it is still counted has been put back, even if that was a backup.
- A holder that was only cut off, and is back before any survey sees the deletion that it missed, looks to `decide` like one whose copy was meant to stay. The rule above covers that.
