# DES6. A trial slows in-line calls

**Found by** a review of the design of 0.3.0. It is open.

**How it shows.** In the simulator, trials of a large model on two provers take the in-line p99 from 0.9 to 1.6 s. On three or more it stays within 1.0 s. It was not run on a real cluster.

**Cause.** By reading, dispatch ranks a trial lowest and counts on it to pause, but a trial never pauses, since it is being timed.

**What would cure it.** One rule for who pauses.

**Test.** `TestInLineCallsKeepTheirWaitBesideATrial` is marked as expected to fail.
