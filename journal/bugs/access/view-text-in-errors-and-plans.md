# Errors and plans showed the text of a view to those who may not know it

**Found by** an independent test of access and purges.

**How it showed.** An error quoted the view's hidden column and the value that it was compared with. A hidden column
called `name` turned ordinary errors into one about views.

**Cause.** Errors quote the spelled-out query, and were censored by searching their words for hidden names.

**Fix.** The search is gone, as such views are now refused before they are compiled. If a query has a view that its user
may not know, an error keeps only its first line, and the plan is refused. A search of jobs looks at the SQL as it was
written.

**Test.** `test_a_reader_with_hidden_columns_is_refused_and_is_not_shown_the_text` in
`tests/access/test_hidden_in_views.py`.
