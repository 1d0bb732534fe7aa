# A view over a hidden column gave a wrong exact answer

**Found by** an independent test of access and purges.

**How it showed.** `user_id NOT IN (SELECT user_id FROM banned)` in a view gave 0 for 30 to a reader who was not granted
`banned.user_id`. A `NATURAL JOIN` gave extra rows, and a list of aliases named the wrong column.

**Cause.** The view was compiled against a schema without the column, so its text meant something else.

**Fix.** Before a view is spelled out for such a reader, `sql/syntax/hiding.py` follows the hidden columns through its scopes.
A plain `*` may pass one on. Any other use refuses the query.

**Cost.** The syntax decides, so a few views are refused that would have been right, such as a `UNION ALL` of two stars.

**Test.** `tests/access/test_hidden_in_views.py`.
