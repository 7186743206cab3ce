# C52: a dying fleet cuts the queue into tiny batches

The project's own simulations found this bug, in world 50081. It showed with and without the fix for C50.

**How it showed.** All 17 provers are killed under a full queue, and then come back. Accepted requests take up to 293 s of a deadline of 40, and new ones are answered busy meanwhile. None fails.

**Cause.** The provers are found to be silent one at a time. For a tenth of a second only a few are left, which are credited with a six-hundredth of the capacity, so the largest class on the menu has 4 rows.
Every queued request then seems overdue, and the batcher closes 3,593 such batches at once. They keep their class when the fleet is back, and each needs a seal of its own.

**Fix.** Overdue batches are closed ahead of need so that they stop growing. Behind a backlog of over a deadline nothing is admitted, so nothing grows, and a batch now closes only when the provers need it or one is idle.
In 32 simulated outages, with fleets of several speeds, the queue is proved in the same time as if it had not been cut: 19 to 22 s under a deadline of 40, where it took up to 134 s.

**A fix that lost.** Closing batches until a deadline's work was closed did nearly as well. But one version's backlog would then have kept another's requests from its own idle provers.

**Test.** `TestAShortLossOfAllTheProversIsSoonMadeUp` fails without the fix. It is a cheaper case than world 50081, which passes too. None of this was run on real processes.

**Cost.** None is known.
