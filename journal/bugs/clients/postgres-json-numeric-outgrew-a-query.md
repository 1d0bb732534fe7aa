# Four rates of JSON members outgrew a query

**Found by** an independent test of the rewriting. `sum((doc->>'a')::numeric) / sum((doc->>'b')::numeric)` took 77 KB, and twelve
such sums took 12 s to compile.

**Cause.** The test for a text with too many places repeats its operand nine times, up to 150 expressions each. A view's longer
operand, which was named once, was then not known for a text, so its own text had 18 places.

**Fix.** An operand of over 20 expressions is named once, which gives 12 KB. A view's cast is known in both forms.

**Test.** `test_rates_of_json_members_fit_a_query` and `test_a_views_numeric_of_varying_places_is_not_spelled_with_the_most`.
