# An error at submit quoted a view that its reader may not know

**Found by:** A lead from an independent test of access, which had found the same in the errors of running jobs.

**How it showed:** A table was replaced by one that lacks a column which a view filters by. A reader who may query the view, but not
see its text, was told `Referenced column "secret" not found`.

**Cause:** An error at submit kept its first line, so that readers learn of their own mistakes. That line may be about the view.

**Fix:** Each word of a hidden view that the reader's query lacks is blanked in that line. An error about a value, which a view may have
computed, keeps only its kind, unless all that it quotes is in the query. A word that is in both is shown, so a reader who has
guessed one can have it confirmed by such an error.

**Test:** `test_a_refusal_quotes_nothing_of_a_hidden_view` and `test_an_error_keeps_what_is_about_the_readers_own_query`, in
`tests/access/test_hidden_in_views.py`.
