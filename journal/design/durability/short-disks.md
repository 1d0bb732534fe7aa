# What to do as the coordinators' disks fill

All coordinators store the same blobs, so equal disks fill at once, and a majority is no protection. With no room, etcd takes no
commit, and a commit is the only way to delete anything.

| Choice | Options | Taken, and why |
| --- | --- | --- |
| Whose room counts | The leader's, the least, or a majority's | A majority's. Otherwise one full disk, which the cluster survives, would refuse work and delete acknowledged answers. |
| When jobs expire for room | Whenever room is short, or only if that ends the shortage | The second. A stray log that fills the disks for a minute would otherwise take every kept job, and free nothing useful. |
| Young jobs | Expire them too, or heed `kept_seconds` | Heed it. A client may still be reading. New work is then refused for up to ten minutes, unless users delete jobs. |
| Where new work is refused | At the reserve of 256 MB, or below it | At 192 MB. Small answers did work below the reserve, and the 64 MB above the floor let accepted jobs end. |
| The kind of refusal | `Refused`, or `Overloaded` | `Overloaded`, which clients retry for a while. So a disk that is full for a moment only delays them. |
| Where it is checked | At the door, or after the receipts | After. A retry of a write that has taken effect must not be told that it failed. |
| Blobs that a coordinator needs to start | The same floor, or a lower one | 16 MB. A write that reached one disk is needed by both others, so at one floor three full coordinators could never restart. |

A blob that is already on a full disk is spared and not written again, so a job can still pin a version there.

Left open: the ledger itself grows, by up to five log files of 64 MB. A disk that tables alone hold at the floor can still reach 0 in days.
