# A quotient beneath a chain of subqueries did not compile

**Found by** an independent test of the rewriting, against the code before it. Six subqueries that each read a quotient four times
took seconds to translate, and ten passed the limit.

**Cause.** A divisor is checked under its readers' conditions. Where those could not be told, as beneath a join, every path from the
quotient to that reader was tried.

**Fix.** A query and value that have failed once are not followed again.

**Test.** `test_a_quotients_readers_are_each_followed_once`.
