# O100: a folder that had run elsewhere was called an old copy

An independent tester found this bug in the fix for S80.

**How it showed.** A cluster's only folder ran on another machine, or for another user, and came back. `up` refused it, with advice that led to `restore --accept-loss`. On the other machine a real old copy ran.

**Cause.** Each run wrote that user's count over the stores' own, and so lowered it.

**Fix.** A run counts on from the highest of them.

**Test.** `TestAFolderThatHasRunOnAnotherMachineIsNoOldCopy`.

**Cost.** None.
