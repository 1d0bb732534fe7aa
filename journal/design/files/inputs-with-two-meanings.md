# Inputs that no reader can settle

In each row, two users give Foresum the same input and need different answers. So any rule is wrong for one of them, or
refuses both, and the second is ordinary.

| What Foresum sees | One user | The other |
| --- | --- | --- |
| A lone CSV file that begins `Rose,Stone` | It is a row. | It is a header. |
| `{"x":"NA"}` in a file of its own, beside files of numbers | It is a code, as it would be among those numbers. | It is no reading. See json-word-was-null-beside-numbers.md. |
| Two files with the same rows | One is about to be deleted. | Two batches are alike. |
| A file that any fixed number of listings lack | It moved during each. | It was deleted. |
| An ordered dictionary in the order of its rows | Parquet kept no order, and Arrow made this one up. | That is the order. |

Since no rule can read both rightly, only a refusal could end the wrong answers. These were written, and run:

| Tried | Result |
| --- | --- |
| Refuse a lone file whose first line is like its rows | `Ann,Paris` is refused, and so are `Name,City`, `Code,Name` and `ISO,Country`. 11 tests of ordinary files failed. |
| Refuse a JSON file that has only such words under a key of numbers | 10 tests of ordinary files failed, among them a feed that sends `"N/A"` for no reading. |
| Read those words as null beside numbers in one file too | Not finished, as the reader must then take the key as text. It would also end the manual's rule that a key of mixed kinds is text. |
| Refuse a CSV file that alone lacks a last line end | It stops the killed writer's `12`. A whole file that ends in 12 has the same bytes and is refused too, though such files must be read. |

Nothing was run for the two rows on listings. A copy that is about to be deleted could be held back, but for under 30 s
and not through a refresh, since two batches that are alike must count by then. A compaction's new file is like no old
one. A third listing is dodged by a third move, and makes each deletion wait for it.

The order of categories is gone before Foresum sees it. With `use_dictionary=False`, pandas writes the rows `high, low` to
the very same bytes whether `low` or `high` is the greater, as the test of uploads shows. pandas reads both back with one order.

The two rows on listings are the same in kind. Take a folder that gains a file with rows that others have, and stays so for
30 s. If those are new rows, a fresh answer must count them. If a compaction has paused, it must not. The folder's whole
history is the same in both, and no wait of under 30 s ends a pause. To hold back only exact copies for a few seconds would
narrow one case, and delay every batch that is like another. Only a log tells the two apart, and lakes are read by theirs.

For false footers see false-footer.md, and for damage and swaps changes-that-leave-the-stamp.md.
