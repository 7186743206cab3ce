# K2: provers in league passed a task among themselves

An independent review of 09d26a3 found this bug, by reading. It is partly fixed. The pages of C7 and C3 tell of the bounds on replicas' names, and of the boasts of memory.

**How it showed.** In the simulator, twelve provers with good records sat on one slice in turn, and its request failed beside an honest prover that was idle.

**Cause.** The wait for each further copy doubles, in case the expectation is at fault, and each copy went to the fastest prover.

**Fix.** Once a task has had two copies and its batch a third of the deadline, every idle prover that has not had it gets a copy. We did not cap the doubling: a task that
is truly slow would then be cancelled for ever, and a larger league would still outlast the deadline.

What is left is that the holder of the enrolment token can take all the names that replicas are allowed. Honest replicas show the same token, so nothing tells them apart. Provers with their own certificates are not affected.
We considered giving a newcomer the place of an idle name. But an honest replica is idle too under a light load, so the holder could then also put out the honest replicas that are already there, which it can't now.
It can also have its names do honest work until they matter. Only another secret can tell them apart: replace the token, or give the provers certificates.

**No rule can end that.** `TestIdleNamesKeepOutNoHonestReplica`, which is expected to fail, has three hostile names and then an honest one. `TestReplicasBeyondTheLimitAreRefusedAndOtherProversAreNot` begins with the very same calls.
If the fourth name displaces one in the first case, a hostile one displaces an honest one in the second, and in turn all of them.
We also weighed an equal share for each address, and did not build it. It would hold back a single hostile host, if the scheduler's budgets of new names and of bytes were divided too. But it would let a holder with several addresses put out honest replicas that share one.

**Test.** `TestProversInLeagueCannotKeepATaskFromAnHonestOne`, in which the request now takes 31 s.

**Cost.** Idle provers may all work on one late task.
