# ST9. `status` said redundant beside a running store with no segments

**Found by** an independent test of the stores.

**How it showed.** Each running store's segments were deleted in turn, with `redundant` in between. The result was lost.

**Cause.** Sound meant that no damage was known, and the scrub pauses for 5 s or more.

**Fix.** Before it answers `status`, a store reads up to 16 MiB or 256 of its segments, from a random place on, and as much of its other files. That is all of a small archive. In a large one it finds the loss of a disk or of the whole folder.

**Test.** `TestHealthFindsWhatARunningStoreHasJustLost`.

**Cost.** Those reads, at each `status`. Readiness probes make none.

**What is left.** No call can read years of results. Damage to a few files of a large, running store shows only in the scrub or in `fsck`.
