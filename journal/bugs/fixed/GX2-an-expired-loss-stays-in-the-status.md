# GX2. An expired loss stays in the status

**Found by** an independent test of the fix of FS1.

**How it showed.** On PostgreSQL a segment's body was lost, read once, and expired. `backup` then exited 0, but `status` never said `redundant` again, and `fsck` exited 1, even after a go-on.

**Cause.** `isMended` knows only that an object is back. The body's list of outcomes never expires, so something is truly lost. But no command accepts that, and so the flag can't warn of a later fault.

**Test.** `TestALostBodyIsNoFaultOnceItsResultsHaveExpired` is expected to fail.

**Fixed in 0.3.0**, by [one record of a loss](../../one-record-of-a-loss.md). `store give-up` is that command. The test is now `TestALostBodyIsNoFaultOnceItIsGivenUp`.
