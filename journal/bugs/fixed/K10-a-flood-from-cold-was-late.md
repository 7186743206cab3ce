# K10: a flood from cold was late under a short deadline

**Who found it.** The project's own simulations, which then left that deadline out of their test. An independent review of 09d26a3 put it back.

**How it showed.** With three provers of one core and a deadline of 15 s, 2 of 60 floods had a p99 beyond the deadline.

**Cause.** A prover's first task in a large class hashes a key and touches new memory, and takes about twice its forecast. Admission filled the queue behind the first large batch as if it would not.

**Fix.** A version's costs now record its largest proved batch. While a larger one is being proved, heavy tenants must leave room for one stalled task in it.

**Test.** `TestAFloodFromColdOnNewMachines`, in `internal/role/scheduler/plan`, has the deadline of 15 s again. In 90 floods with other seeds, the worst p99 fell from 15.1 s to 13.6.

**Fixes that failed.** A second trial, to measure the provers when warm, made more floods late. Forgetting the largest batch at each election refused work after a failover.

**Cost.** Those floods have a tenth fewer results in their first 35 s. Provers that restart are cold again, and only the usual slack covers that.
