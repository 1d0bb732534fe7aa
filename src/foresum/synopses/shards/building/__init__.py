"""Building a table's shards, and keeping them as the table changes.

`choosing` settles the key, the columns and the order. `spans` says which chunks go together, and
`upkeep` takes the steps. Workers take the other side: `dealer` cuts files into `records`, and
`writer` turns those into segments.
"""
