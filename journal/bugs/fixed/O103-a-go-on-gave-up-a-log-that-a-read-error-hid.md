# O103: a go-on gave up a log that a read error hid

An independent tester found this way around the fix for O80.

**How it showed.** One store was lost, one was behind, and the third had a passing read error. The `store go-on` that `status` named took the stale log, and an accepted request was 404.

**Cause.** An operator's round skipped the check, though the guide says that it loses nothing in that case.

**Fix.** No round starts beside a hidden log that may be newer. To give that log up, leave its store out, or start it with an empty disk.

**Test.** `TestAFailingDiskDoesNotLetTwoStaleLogsStart` and `TestRoundsThatMustNotStart`.

**Cost.** None.
