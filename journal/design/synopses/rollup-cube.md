# Making each further rollup cheap

## The problem

After 300 jobs the ad log gets 13 rollups, with a third as many rows as the table. On 100 machines, reading for them took
60 s, packing 11 and merging about 60. The scan kernel treated each as a plan of its own: it numbered every key again, and
passed over the rows once for each measure. Arrow then sorted by up to ten keys.

## What changed

The figures are ns for each row of the table, on eight chunks in one process on a busy machine.

| Step | Before | After | How |
| --- | --- | --- | --- |
| Finding groups | 238 | 135 | A rollup whose keys follow from another's is added up from that one's groups. Long dictionaries are numbered once. |
| Adding | 337 | 186 | Measures are cut into words, and a row adds eight at once to one line of the cache. |
| Taking out and sorting | 195 | 156 | Keys are packed into one integer. This now includes the derived rollups. |
| Staging | 70 | 42 | Columns are narrowed first, and texts keep their dictionaries. The bytes halved. |
| Packing | 165 | 135 | The same |
| Merging one level | 306 | 166 | One sort by the packed key both groups and orders the rows. |
| All, with decoding and warming | 1,450 | 935 | |

A small rollup within a larger one now costs only its parent's groups, whatever its measures.

## Wrong guesses

- I expected adding to fall to 130, and groups to 90. A parent must carry all its children's measures, so large tables that
  had one block have three, and each misses the cache.
- The four rollups of a first build gained little: about 250 ns before and after. The smallest has twelve measures, and had been in the cache.
- Cutting floats into limbs by the kernel's own class cost 48 ns a row, mostly to zero and transpose its table. A loop for each limb replaced it.

## What is left

Direct tables in a trie of shared keys should bring finding groups to about 50. Parquet's writer is 93 of packing and 64 of merging.
