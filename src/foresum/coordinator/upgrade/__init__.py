"""The steps that bring what earlier releases stored up to date, in the order in which they run.

| When | Module | Its step | The stamp that live code checks |
| --- | --- | --- | --- |
| Before a backup is loaded | `backups` | Adds and trims records | |
| At start-up, and after a restore | `records` | Mends the ledger's records | |
| Before a table's first job or build | `tables` | Inspects every file again | `Entry.is_outdated` |
| Before an upload's first job | `uploads` | Gives its columns today's types | `_is_settled` |

A running job whose `edition` is not `ANSWERS_EDITION` is then pinned again: see `jobs.repinning`.
Keep every step, as a folder may hold records that no later release has touched.

A release that stores anything which the last one would misread raises the `FORMAT` of both kinds of
folder, and that of `Dumped`. One that changes how files are read raises `READER_EDITION`, and needs
no step of its own.
"""
