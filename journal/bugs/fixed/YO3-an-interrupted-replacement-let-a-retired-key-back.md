# YO3. An interrupted replacement let a retired master key back

**Found by** an independent test of the operator's tools.

**How it showed.** `keys replace master-key` was interrupted in its last second, and then run with the earlier key. It exited 0, and all new work got 503.

**Cause.** Only the folder was asked whether a key is retired, and it hears of that after the stores.

**Fix.** The one function that puts the keyring under another key asks the stores first.

**Test.** `TestTheRingNeverGoesBackUnderARetiredMasterKey`.

**Cost.** None.
