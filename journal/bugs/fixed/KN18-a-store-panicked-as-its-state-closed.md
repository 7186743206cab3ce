# KN18. A store panicked as its state was closed

**Found by** an independent reading of the project's history, as a fix that had no test.

**Cause.** A background task that gave the keyring back read the state while the voter could be stopped.

**Fix.** Release 0.2.0 had it hold the voter meanwhile. The fix of [OP1](OP1-a-returning-store-brought-back-an-undone-keyring.md) has since removed that task. Its work is now part of settling, which holds the voter throughout.

**Test.** None, since the code is gone.
