# X11. After the clocks were once ahead, an audit passed with none of its period's results

**How it showed.** Most clocks were 100 days ahead for one batch, and were then mended. An audit of that day had no problem, and counted none of the three later results.

**Cause.** A segment's time is raised to its parent's, so that the log's times never go back. The true time was thrown away, and the audit believed the raised one.

**Fix.** A segment whose time is raised keeps the clock's own reading, and an audit counts it if either is in the period. If that reading is in the period, the segments just before it that are dated after the period are counted too, since they were made earlier. The report says how many outcomes have dates in such doubt. Until a segment has been made by mended clocks, a date over a day in the auditor's future is a problem.

The reading is under the head's hash, but not under a checkpoint, so an operator can write what it likes there. An independent review broke the first fix by that. A segment that was dated in the future was no problem if it had any reading at all, and a reading before the period took the segments before it out of every count. Honest clocks that were ahead twice hid outcomes too. Now every segment is judged by the earlier of its two times, and one that a later reading places before the period is reported with the other outcomes that are dated so.

The review proposed to count segments of equal times in any period since the last earlier time. That was not taken, because after several batches with wrong clocks the last earlier time is wrong too.

**Test.** `TestClocksThatWereAheadHideNoOutcomeFromItsPeriod`, `TestNoReadingOfAClockHidesAnOutcomeInSilence` and `TestASegmentThatIsDatedInTheFutureIsAProblemUntilTheClocksAreMended` in `internal/tool/audit`. `TestConformance` checks that both kinds of storage keep the reading.

**Cost.** A segment has one more field, which is left out unless its time was raised. Two periods may count the same outcome. A batch that was made by wrong clocks counts in the period in which they were mended, since nothing records its true time.
