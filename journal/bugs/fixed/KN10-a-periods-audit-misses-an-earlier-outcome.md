# KN10: a period's audit missed an earlier outcome

A review of 0.2.0's own notes found this.

**How it showed.** An ID had one outcome in January and another in April. The audit of April passed.

**Cause.** Release 0.2.0 read only the period, to save time. The log is ordered by time, and commits to no index of IDs. So nothing short of every earlier outcome shows that an ID has none.

| Option | |
|---|---|
| **Read all that has not expired** | Chosen. We first turned it down for its cost, but a quick audit that passes a cheat is the worse default |
| Ask the stores' index | It is the word of the party under audit |
| Keep the IDs from one audit to the next | That is a new kind of file, of 32 bytes for each outcome |
| Commit to a map of IDs in each checkpoint | That would be quick too, but needs a new format of the log |

**Fix.** The audit begins after the last segment that a notice in the log has expired, and checks that the notice was due. It ties each earlier outcome to its leaf, and verifies no earlier seal.

**Cost.** With no retention, a period's audit again grows with the log: by [the figures of a whole audit](../../outside-audit.md), up to 16 core-µs, 165 bytes read and 32 bytes in `TMPDIR` for each earlier outcome.
At three million a day, a year adds up to five core-hours, 180 GB and 35 GB. An earlier segment that is lost now fails the audit, since it may have any ID. `--period-only` gives the audit of 0.2.0, which says what it has not checked.

**Tests.** `TestAPeriodsAuditFindsAnIDOfAnEarlierPeriod`, `TestAPeriodsAuditPassesOverOnlyWhatWasDueToExpire` and `TestAnOldErasureFailsNoLaterPeriod`.
