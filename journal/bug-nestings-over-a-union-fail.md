# Three nestings over a union fail

**Found by:** The nested differential test, in 30,000 queries from seed 750000.

**How it showed:** DuckDB answers these, and we give one of its errors. The first names, in HAVING, the alias of a share of a
sorted union that has a subquery. The second has a column called `count_star()` in a correlated subquery. The third is a
NATURAL join of text to a column of numbers that one arm lacks.

**Cause:** Not traced. In the third, the arm's null still has the numbers' type, so the text is cast to it.

**Fix:** None has been tried.

**Test:** `test_some_nestings_over_a_union_are_answered`, which is expected to fail.

That run had seven more differences. Three are fixed. Two came of the test's outdated rule for filtered lists. In two, tied
`arg_max_null`s took another of the tied rows than the test expects, as it lets a call that nothing reads break the tie.
The test has not been mended for that.
