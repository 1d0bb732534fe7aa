# Inputs that no reader can settle

In each row, two users give Foresum the same input and need different answers. So any rule is wrong for one of them, or
refuses both, and the second is ordinary. These are arguments, and no code was run for them.

| What Foresum sees | One user | The other |
| --- | --- | --- |
| A lone CSV file that begins `Rose,Stone` | It is a row. | It is a header. |
| `{"x":"NA"}` in a file of its own, beside files of numbers | It is a code, as it would be among those numbers. | It is no reading. See bug-json-word-was-null-beside-numbers.md. |
| Two files with the same rows | One is about to be deleted. | Two batches are alike. |
| A file that any fixed number of listings lack | It moved during each. | It was deleted. |
| An ordered dictionary in the order of its rows | Parquet kept no order, and Arrow made this one up. | That is the order. |

Three more could be fixed, and have not been. Each needs every byte to be read: a false footer before its file is
sampled (bug-false-footer.md), a page with no checksum that rots, and a swap of two files that share a size and change
time where there are no inodes.
