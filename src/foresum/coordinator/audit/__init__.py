"""The audit log: who asked, read, wrote and was refused what. See docs/operations/audit.md.

A record is in the ledger before its call is answered, and takes no commit of its own. That of a
query or a table's write is in the commit that makes it so. Any other rides on the commit by which
its call catches up. `records` words them, `recorder` sends the riders, and `archive` moves old ones
into blobs and reads them all.
"""
