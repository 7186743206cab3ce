# KN10: a period's audit misses an earlier outcome

This bug is open. A review of 0.2.0's own notes found it.

**How it showed.** An ID had one outcome in January and another in April. The audit of April passed.

**What we weighed.** The log is ordered by time, and commits to no index of IDs. So nothing short of every earlier outcome shows that an ID has none.

| Option | Why not |
|---|---|
| Read all that has not expired, as 0.1.0 did | That took 80 s for ten million outcomes ([outside-audit.md](../outside-audit.md)). Ten years have 11 billion, so any period would take a day, and 350 GB in `TMPDIR` |
| Ask the stores' index | It is the word of the party under audit |
| Keep the IDs from one audit to the next | It is the same 350 GB, and a new kind of file |
| Commit to a map of IDs in each checkpoint | That is the real fix, and a new format of the log |

**What changed.** The audit now says that it did not check this, and that leaving out `--from` does.

**Test.** `TestAPeriodsAuditFindsAnIDOfAnEarlierPeriod` is expected to fail.
