# O60: a revoked token read results while the standby was down

[The lease](../../lease.md) has since replaced this fix, and lists what took the place of its tests.

An independent tester found this bug in the fix for T5.

**How it showed.** A gateway was paused while a token was revoked, and woke with the standby and the other gateway down. It gave that token results, even later ones, for as long as the outage lasted.

**Cause.** Outcomes were now read with no commit, but revocations still needed one.

**Fix.** While it can't commit, a gateway reads the revocations from the primary in the same way, as it asks single built-in stores. That also lets a gateway that starts in such an outage serve results.

**Test.** `TestARevocationIsReadWithNoStandby`.

**Cost.** One more query for each poll of the tokens during an outage. U14 now applies to a deposed primary too. A gateway that wakes in such an outage still takes the token for the two seconds until its poll fails.
