# A refusal named a statement by dbt's comment

**Found by** an independent test of an analyst's week.

**How it showed.** The message had 60 letters of JSON, and no word of the statement.

**Cause.** The text of a token includes what comes before it.

**Fix.** `lexing.beginning` leaves comments out, for every such message.

**Test.** `test_a_refusal_names_the_statement_and_not_its_comment` in `tests/writes/test_loading.py`.
