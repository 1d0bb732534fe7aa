# Retries kept the queue full after a flood

- **Found by.** `test_an_overload_ends_when_its_cause_does`, which failed 2 of 28 runs at a load of 80 to 115 on 32 cores.
- **How it showed.** New jobs were still slow 30 s after the flood. Runs that passed took 11 to 21 s.
- **Cause.** A refusal named the time in which the queue would be short again, 2 to 6 s, as if nobody else were coming. So
  each refused client came three times, and planners compiled each try. In a trace, jobs were let in at the flood's own pace for
  16 s after it had ended, and the 20 to 30 that were then waiting took 8 s more. [A second cause](../clients/submits-queued-in-the-client.md) grew as CPU ran short.
- **Fix.** Once a queue has refused for 20 s on end, and new jobs still come at over 1.5 times its pace, it names 16 to 24 s,
  which no client waits for by itself. It refuses by the same rule as before. The cost: a job that is refused in a long
  flood raises at once, where a retry might have taken another job's place.
- **Test.** `test_retries_do_not_keep_the_queue_full_after_a_long_flood`.
