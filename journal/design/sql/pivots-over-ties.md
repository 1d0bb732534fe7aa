# A PIVOT with no list, over rows that ties choose

Ties are broken by the columns that are read. The query of a `PIVOT`'s values reads fewer columns than the `PIVOT` does, so over a window, a `LIMIT` or an `ASOF` join the
two could keep different rows. Such queries were refused. Where the values did not read the window, the job began as stages, and then failed with the advice of 0.3.0.

| Option | Outcome |
| --- | --- |
| Read all the source's columns in both queries. | Not built for a single use. A deduplication by `SELECT *` would move every column. |
| Run the source once, and keep its rows for both. | Not built. Two graphs share no pieces. |
| Wrap the source in a materialized CTE, under a filter that reads the `PIVOT`'s columns and keeps every row. | Chosen. No outer filter or unread cell can then change the source's plan. |

Each use of a CTE is a copy by then. So a CTE that has ties and several uses is wrapped too, with all its columns. A job that stages refuse once the values are in now goes on as fragments.
