"""What statements do to tables, views and schemas.

A statement is a `Step`. Its job, if it has one, only works out rows, and changes nothing. Steps are
played onto a `Draft` of the catalog, which shows a transaction its own writes, and which one commit
of the ledger makes real. So there is never anything to undo.

    draft       the ledger with some records changed, and the rules for each kind of step
    contents    the rows of a table after a step: a blob, or Iceberg files
    drafting    playing steps, for a transaction's queries or for their commit
    litter      deleting the files that no table has any more
"""
