# Text that may be numbers: refuse the query, not the file

## The problem

0.6.0 refused a file whose text held only numbers, unless a list of names called the column a label. The list was wrong
both ways: `VERIFIED_CLICKS` passed, and its maximum was '900'; OpenRTB's `osv` did not, and stopped a log. Numbers with
separators and dates were only warned of. This replaces the rows on those in doubts-are-refusals.md.

| Option | Result |
| --- | --- |
| Go by a name's last word | Not built. It mends one script, and the next name breaks it. |
| Refuse each such file | Most logs have ids in quotes. |
| Judge by each file's least and greatest values, which 0.6.0 stored | Titles from "1984" to "Zorro" look like numbers and a word. |
| Check in the binder | The plan cache would pass by it, and routes add orders of their own to break ties. |
| Check once, on the tree as written, before the route is chosen | Chosen. |

Following a value through `unnest`, lambdas, CTEs and unions had been thought too hard. It takes 140 lines, since each
column of a tree has one name throughout. Only tables with such text pay for it, with one more bind for each job.

DuckDB drops a cast of text to text, so that cannot mean "order it as text". `x || ''` does.

## What it costs

`ORDER BY` on quoted ids of uneven length was answered, and is now refused, even as a later key.

The reader's edition was not raised, as that has every table inspected and its synopses built again. 0.6.0 had noted all
plain numbers in text, whatever their names, so those are judged at once. Its files with separators or dates are not.

## Left open

- One file with other text in that place makes it plain text. Otherwise a small file of one number would stop every
  query that sorts a log's search terms.
- A table that is made of such a column has plain text. See Writes.

## Writes

A copy lost the doubt, so a file that 0.6.0 had refused gave 900 for 1200.

| Option | Result |
| --- | --- |
| Carry the doubt into the made table | Right, but not built: lookups and Parquet files have no place to store it. |
| Refuse to store any doubtful text | It would stop each 0.6.0 program that makes a table with quoted ids. |
| Refuse to store what 0.6.0 refused to add | Chosen. The list of names is back for this alone, and no longer takes `VERIFIED` for `VER`. |

## Identical files

The guess that spared a series of identical files at an add went at the same time. It had been kept for the tests and
scripts that make a table so. About twenty tests now state `accept_duplicates`, or have files that differ.
