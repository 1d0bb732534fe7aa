# An exchange takes over half as long again while workers keep failing (open)

**Found by** an independent review of the checks.

**It showed** once the model's eased rules were taken back. Small copies had taken no time on their link, and a source had
only to be alive as its reader began. Now each copy pays for its bytes, and a source must live until its bytes have come.
With one of 40 workers lost every 0.6 s, four seeds take 2.58, 2.87, 2.45 and 1.98 times as long as with no loss. The
limit is 1.5. The eased model gave 1.16, and real workers up to 1.98. The model is harsher than they are, as it fetches
for a task only when its turn has come.

**Cause.** Probably that outputs are lost before their copies have come, and so are made again. The answer stays right.

**Fix.** None. It needs work on the scheduler's speed, which was not tried.

**Test.** `test_steady_losses_cost_under_half_more`, in `tests/exchange/test_execution.py`, is expected to fail. The test
after it holds the same runs to four times.
