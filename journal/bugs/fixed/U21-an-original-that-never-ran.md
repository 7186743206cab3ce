# A folder that had never run could found the cluster again after its copy had

**How it showed.** An independent review broke the fix of X2. `up` ran a copy that was made straight after `init`, and left the original its founding markers. `up` on the original would then have started an empty cluster with the same identity and tokens, which lacks all that the copy had accepted.

**Cause.** `up` looked in the original only for an archive.

**Fix.** `up` removes the original's markers for the stores that it runs, so that those count there as lost disks, and wait. Refusing would not do, since on many hosts the original is the operator's own folder. Where the original can't be read, the refusal now says how to go on.

**Test.** `TestAnOriginalThatNeverRanFoundsNoClusterAfterItsCopy` in `internal/node/deploy`.

**Cost.** A folder can't serve as a template for several clusters. Run `init` for each.
