# C3 and K3: a batch waited for memory that was gone

**How it showed.** When the provers with the most memory were lost, replaced by smaller ones, or only boasted of it, their batches' requests failed beside idle honest provers. An independent review saw over 1,800 of 3,000 fail on a real cluster.

**Cause.** A batch kept its class until its requests expired.

**Fix.** The batch is given up and its requests are queued again, if no prover fits one of its tasks, or if a task that some provers lack the memory for has had a quarter of the deadline and been retried twice, or has had half. The version then keeps to smaller classes for two deadlines, and for longer if it happens again. That also holds when the memory is simply gone, or provers could offer it whenever a batch closed and then take it back.

**Test.** `TestABatchIsCutAgainForTheProversThatAreLeft` and `TestABatchOutlivesAnUpgradeToLessMemory`, in `internal/role/scheduler/plan`.

**Cost.** The work that was done on such a batch is lost, and capacity is lower while the classes are smaller. Provers that boast can still hold a batch up for that long, once for each size of memory that they claim. The first form of the rule fired on a healthy cluster, which is [C14](C14-one-stall-was-taken-for-missing-memory.md).
