# G24. A killed gateway forgot a token that it had taken

[The lease](../../lease.md) has since replaced this fix, and lists what took the place of its tests.

**Who found it.** The independent tester who found G30, by reading.

**How it showed.** In a test, a gateway took a new token while the write of its file hung. Killed then, and started with no quorum, it would have answered that token 503, though it promises to forget none. On a sound disk the gap was the length of one write.

**Cause.** The fix for P13 put every change into force before it was written. That is the safe order only for a revocation.

**Fix.** A new token gets 503 until the file has it, or has been removed. A gateway that starts with no file takes the stores' first answer at once, since without a file it promises nothing.

**Test.** `TestANewTokenIsTakenOnlyOnceItIsSaved`.

**Cost.** A gateway whose disk hangs, or can be neither written nor cleared, serves no tenant that is added meanwhile. `tenant add` names it as not having confirmed the change, and the other gateways serve that tenant.
