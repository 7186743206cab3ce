# C9: a prover that restarted with fewer cores kept its old capacity

**How it showed.** In the simulator, idle provers were restarted with 2 cores in place of 8. Of a bulk upload a minute later, 7,947 of 20,139 accepted requests were late.

**Cause.** Speeds were kept by name, in the scheduler and in the stores.

**Fix.** Each speed has the session that was measured, and a new session is measured afresh.

**Test.** `TestARestartedProverIsMeasuredAgain`, in `internal/role/scheduler/plan`.

**Cost.** A restarted prover adds no capacity until it has been timed. If all restart, requests wait or are refused until a trial or an open batch has timed them. The saved speeds have the field `session`.
