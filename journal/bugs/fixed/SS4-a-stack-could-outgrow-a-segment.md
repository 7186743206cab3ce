# SS4. A stack could be too large to store

**Found by** an independent review of the limits. We showed it with the timetable and the stores' own check, and not on a cluster.

**How it showed.** Five batches with 64 MiB of outputs each were packed into one stack. The stores refuse a segment of over 256 MiB, so all five would be proved again.

**Cause.** Stacks were filled by their units alone.

**Fix.** A stack also takes no more than 192 MiB of rows, [later 72](SA20-wide-segments-overfilled-the-stores.md).

**Test.** `TestAStackOfTheLargestBatchesFitsInASegment`.

**Cost.** More seals, for batches of that size only.
