# DES6. A trial slowed in-line calls

**Found by** a review of the design of 0.3.0.

**How it showed.** In the simulator, trials of a large model on two provers took the in-line p99 from 0.9 to 1.6 s. It was not run on a real cluster.

**Cause.** Dispatch ranked a trial lowest and counted on it to pause, but a trial never paused, since it was being timed.

**Fix.** In-line tasks have slots of their own, and the prover takes their cores from all other work, trials too. The planner leaves those cores out of a trial's time.

**Test.** `TestInLineCallsKeepTheirWaitBesideATrial`, with eight seeds. The simulator's provers were changed to divide their cores as the real ones now do, which the prover's own tests show.

**Cost.** A trial takes longer beside in-line calls.
