# KN33. `redundant` came before old damage had been read

**Found by** an independent test of what the project's own pages admitted.

**How it showed.** In an archive of over 1 GiB, each store's copy of one old segment was damaged in turn, with `redundant` in between. The result was lost.

**Cause.** A start waited for one turn of the scrub, which reads 1 GiB.

**Fix.** `redundant` needs a whole lap of each store's segments, stubs and index since its start. That first lap takes half of the time, and not a hundredth. `sound`, which `status --wait` waits for, stays quick. See [What a store vouches for](../../whole-inventory.md).

**Test.** `TestTheScrubBeginsWithTheNewestAndComesToAll` and `TestTheSummaryClaimsNoMoreThanTheStoresDo`.

**Cost.** After each start a store reads its whole disk. `redundant` and `zone_redundant` are false for twice as long as that takes.
