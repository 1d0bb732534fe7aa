# A crowd after the six rules

**The question.** Did the rules against wrong answers slow the main job?

**The method.** One quiet machine of 32 cores, with the commits in turn and a new seed for each pair:

```sh
foresum generate logs --chunks 112 --rows 500000 --seed 77
foresum bench load --data logs --workers 24 --warm 150 --at-once --jobs 300 --seed 9100  # to 9102
```

| Commit | p95 to ready, s | Answers |
| --- | --- | --- |
| a7701d6a, which is 0.5.0 | 10.8, 9.9, 10.4 | All matched DuckDB's |
| 88c2102e, with the rules | 2.1, 2.1, 3.2 | All matched DuckDB's |
| 5c810704, which is 0.5.0 with modules moved | 2.5, 10.1, 3.8 | Not checked |
| 9d299441, with the rules | 2.5, 2.5, 3.9 | Not checked |

**The answer is no, and it is no gain either.** The first pair looked like a fivefold gain, which no change explains. So the second pair was run. The old
code has a stall that comes and goes: in its slow run there, not even the first job was ready before 9.3 s. Without it the two are level.

The stall showed in four of six runs of the old code, and in none of six of the new. Its cause was not traced, so it may still be there.
