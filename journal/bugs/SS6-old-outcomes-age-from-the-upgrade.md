# SS6. Old outcomes age from the upgrade

**Found by** the fix of [ST6](fixed/ST6-a-new-retention-kept-old-outcomes.md). It is still open.

**How it showed.** Outcomes that 0.1.0 stored, or 0.2.0 with no retention, are kept for a whole retention after the upgrade.

**Cause.** Those releases recorded only dates.

**Why no fix exists.** An outcome that was on offer for a year leaves the same bytes as one whose cluster was off for that year, or whose clocks were a year behind. To delete the first on time deletes the others early, which can't be undone.
We weighed adding up only the short gaps between segments' dates. But segments are also made while no gateway serves, so that is no lower bound either.

**Test.** `TestAnOutcomeThatNoKeeperHasTimedGoesAtItsAge` is expected to fail.
