# A union in a null struct killed the coordinator, and some uploads could not be purged

**Found by** an independent test of recent fixes to storage. A grid of nested types showed the rest.

**How it showed.** A purge or an upload of a struct with a union and a null row aborted the coordinator, and a client's
retry aborted the next. A purge of runs, or of views in a union, failed. The grid added an empty upload with a dictionary
of structs, which failed, and an empty dictionary of an extension type, whose purge aborted.

**Cause.** Arrow's `StructArray.flatten` gives each member a bitmap of nulls, and aborts if the member can have none.
Durations, wide decimals and the spelling of answers went through it too. `take` has no kernel for runs or views.
The last abort was in the Parquet reader, through which a purge took each column.

**Fix.** `model/taking.py` takes rows and members of any type, and leaves nothing under a null. A purge builds every
column again with it, and no longer uses Parquet.

**Test.** `tests/purge/test_nested_types.py`.
