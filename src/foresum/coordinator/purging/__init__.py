"""Purges: deleting all that came from a table's old files.

Learned things, such as weights, rollups and trees, mix what they saw in many files. So a purge
picks nothing apart. It keeps the list of the files that are there now, and lets go of all else.

1. `beginning`: one commit gives the table a new lineage with no synopsis, and records the purge.
2. `clearing`: any coordinator deletes the table's earlier jobs, and the types that views store.
3. `unlearning`: other tables lose the rollups that quote those jobs.
4. `cleaning`: each coordinator sweeps its blobs, scrubs its ledger's files, and watches the workers
   until their own sweeps have taken what nothing names. Each clean node is struck off the record.
5. `leftovers`: one coordinator sweeps written tables' folders, and records all that it must leave.

All that steps 2 to 5 need is in the ledger. So they outlive the caller and any coordinator, and
a node that was down does its part when it returns.
"""
