# EX12. Work waited on a deposed primary

An independent test of external storage found it.

**How it showed.** After a failover the first result took up to 28 s, though the new primary could commit.

**Cause.** A call's patience had grown to 30 s during the outage, and nothing ended its transaction on the old server.

**Fix.** A commit on another server ends those that the process still has under way. They are tried again.

**Test.** `TestNoCallWaitsOnADeposedPrimaryOnceAnotherHasAnswered`. The script that showed it then took 8 s, in one run.

**Cost.** None.
