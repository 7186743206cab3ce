# FXA5. A sealer refused a large model that 0.3.0 published

**Found by** an independent test of the fix of [ACC8](ACC8-a-malformed-manifest-killed-every-scheduler.md), before any release.

**How it showed.** `model publish` of 419M weights got 413 from a sealer with its default heap. More slices would not have helped.

**Cause.** A sealer now makes every key, and made each with its whole matrix and codewords in memory. The coarsest cut's slices are as large as a prover's task of 6 GiB allows.

**Fix.** A key of over 512 MiB, or a quarter of the heap, is made a sixteenth at a time, as a sealer already made the root of a link. It needs little more than the slice's weights. `model commit` and `publish` gain the same room.

**Tests.** `TestASealersUsualHeapHasRoomForEveryKeyOfACoarseCut` failed before. `TestRootOfIsTheCommitment` and `TestAKeyMadeInPartsHasTheSameRoot` hold the new way to the old.

**Cost.** Such a key's constants are read sixteen times. That has not been timed.
