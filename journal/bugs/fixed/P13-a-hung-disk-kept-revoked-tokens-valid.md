# P13: a gateway whose disk hung went on serving revoked tokens and provers

[The lease](../../lease.md) has since replaced this fix, and lists what took the place of its tests.

An independent check of the promises found this bug at dfa11fa.

**How it showed.** A gateway's data folder was frozen. Twenty seconds after `tenant revoke` had exited 0, the token read a result there and had a new request proved. Revoked provers were still given work.

**Cause.** A change was written before it was put into force, on the only goroutine that follows the changes.

**Fix.** A change is put into force first, so a revoked token gets 503 until the file is replaced. The write has a goroutine of its own, and later changes are read while it hangs.

**Test.** `TestRevocationsComeIntoForceWhileTheDiskHangs`, and the scene `hung-tokens` of the second checker.

**Cost.** A revoked token gets 503, and not 401, for the length of one write.
