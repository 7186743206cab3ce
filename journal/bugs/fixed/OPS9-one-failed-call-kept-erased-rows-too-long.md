# OPS9. One failed call kept erased rows too long

**Found by** an independent test of the operator's tools.

**How it showed.** The bucket refused one deletion, and an erased tenant's rows stayed for 1.73 locks, against the promised 1.6.

**Cause.** A sweep ended at its first failure, and the next came a quarter of a lock later. One version under a legal hold would have kept every later one.

**Fix.** A sweep goes on past a failure. One that has failed is tried again after the next update, and then ever more seldom, up to an hour apart. The same case then took 1.24 locks.

**Test.** `sweeps past a refusal`, in `TestALockedBackup`.

**Cost.** A version that can never be deleted costs a listing and a warning each hour.
