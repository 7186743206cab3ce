# C52: a dying fleet cuts the queue into tiny batches

This bug is open. The project's own simulations found it, in world 50081. It shows with and without the fix for C50.

**How it shows.** All 17 provers are killed under a full queue, and then come back. Accepted requests take up to 293 s of a deadline of 40, and new ones are answered busy meanwhile. None fails.

**Cause.** The provers are found to be silent one at a time. For a tenth of a second only a few are left, which are credited with a six-hundredth of the capacity, so the largest class on the menu has 4 rows.
Every queued request then seems overdue, and the batcher closes 3,593 such batches at once. They keep their class when the fleet is back, and each needs a seal of its own.

**What might fix it.** The batcher could close no more batches than can be under way, or give up those that have not begun once the menu has much larger classes. We have tried neither.

**Test.** `TestAShortLossOfAllTheProversIsSoonMadeUp` is marked as expected to fail. It is a cheaper case than that world.
