# Ranges of computed numbers

## The problem

A bound must allow for the most that one unseen row adds. Nothing limited a JSON field, a length, or the rows that an `unnest` makes, so such sums and means were ready only when exact.

| Option | Early from | Why not |
| --- | --- | --- |
| An exact scan stores each chunk's range of the expression | The second query | It must evaluate rows that its filter drops, and carry ranges by chunk through cells and merges to a new kind of commit. |
| A build evaluates the expressions that jobs have used | Some time after the first | One more pass for each new field |
| Parse JSON with DuckDB as samples are drawn | The first query | A scan of one field costs about as much as the whole first reading. |
| **Scan the bytes for numbers by key, as samples are drawn** | The first query | It covers no other expression, such as a number from a regex. |

## Why the scan is sound

It does not parse. It finds strings that a colon follows, and the token after that. In valid JSON those are just the keys and their values, and no query gets a
value from other text. So whatever else it finds can only widen a range. Anything but a plain number or a null opens a key's range, and an escape in a key, a slash
or an apostrophe outside a string, or over 48 keys leave the chunk unknown. Such a chunk is ranked first. The range is used only beneath a cast to a number, since
as text '10' comes before '9'. `tests/samples/test_computed.py` holds it to DuckDB on odd tokens.

## Limits

An `unnest` multiplies the variance by the table's longest list, as rows of one list may all fall in one group. One list of 100,000 items therefore keeps the
`computed` suite's count of tags from being early. To add up each row's items on the worker would cure that, and was not built.
