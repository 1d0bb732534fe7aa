# Five kinds of value changed as text was read

**Found by** an independent test of files as users save them.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `23:59:59.9`, stated `TIMESTAMP_S`, fell on the next day | A cast rounds | It is cut, as in Parquet |
| `PST` or `CET` in July was an hour off | DuckDB takes those names for regions | Refused in summer, when it could mean either |
| With a space after each comma, spaces inside quotes were stripped | `ltrim` cannot see the quotes | Inspection compares the trimmed fields, and a file that differs is read from a copy |
| JSON `1e400` was infinite, and `1e-400` zero | Only digits were counted | Refused, as in CSV. See also [numbers just out of range](json-number-just-out-of-range.md) |
| `1e40`, stated `FLOAT`, was infinite | A cast overflows in silence | Refused |

**Tests.** `test_a_value_is_read_as_it_is_written`, `test_what_is_in_doubt_is_refused` and
`test_a_json_number_that_is_out_of_range_is_refused` in `tests/tables/test_copies.py`.
