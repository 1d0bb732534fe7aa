# Files that moved during a listing were counted twice, or not at all

**Found by:** A reading of the code against the promises, then shown on real processes.

**How it showed:** While objects moved in S3, half of the exact, fresh answers were wrong. Local folders
showed it too.

**Cause:** A listing is not one instant. Only losses were confirmed, by a second listing that was as torn as
the first.

**Fix:** A worker tells of a listing only once the next shows it sound: no arrival followed by a loss, and no
loss by an arrival. Demanding two equal listings was rejected, as a growing table never gives them. With no
sound listing the table keeps its version, and after 30 s takes the files as stale, so that jobs go on. Costs:
a change takes two listings. While 400 objects moved, 179 of 238 answers were stale, and while 600 local files
did, 11 of 12, on a busy machine; none was wrong.

A file could still dodge two listings in a row, by moving again each time. On a local disk inotify tells of that. A
file is missed only if it leaves one path and reaches another during the listing, so a listing in which both were heard
is never used. Nor is one that has a loss, heard an arrival, and began to watch a folder, where a departure may have
gone unheard. That doubt once ended when a torn listing was told of, and an independent test then found a file missing
from 75 of 1,971 fresh answers. It now lasts until a listing is sound. So after a loss, a source that gains folders faster than
it can be listed is stale until that pauses. A source that only grows or only shrinks pays nothing.

A network mount tells of no change, but a move alters its folders' change times. So a listing that would confirm a loss is
taken again, up to twice, if it found nothing new though a folder changed behind it. A file that passes through
`incoming`, `working` and `done` is then found. That costs each loss one more look at every folder: 0.012 s beside a listing
of 0.31 s, for 2,000 local folders on a busy machine. It was tested on a local disk with no events, and not on NFS.
The repeats have a bound because folders also change for files that are not the source's: with none, a busy scratch
folder under `**/*.parquet` would keep a table stale for good after one deletion. Nor can a listing that found changes be
held to it, as files that only come, or only go, would then be in doubt.

**Why the rest cannot be closed:** S3 tells of no change, and neither it nor a network mount gives a snapshot. A file that moves
to the part that has been listed, during each of n listings, gives the very replies that its deletion would. So a
rule that ever takes a deletion after n listings also takes this for one. More listings only ask for more moves, and
make every deletion later. Two files that arrive during one listing may
be taken in the other order. Workers' disks are listed one by one.

**Test:** `test_files_that_move_once_are_each_listed_once`, `test_a_file_that_moves_during_a_listing`,
`test_a_file_on_a_local_disk_cannot_dodge_its_listings`, `test_nor_can_it_by_way_of_a_folder_that_is_not_yet_watched`,
`test_a_file_on_a_network_mount_is_sought_while_its_folders_change`, in
`tests/tables/test_confirming.py`.

Still failing: `test_a_file_that_dodges_two_listings_is_not_taken_for_deleted`, in the same file.
