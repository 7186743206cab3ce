# C4: accepted requests failed because their version was never loaded again

**How it showed.** In the simulator, three versions were in use and only one prover could hold them all. When it was lost, or sat on the third version's tasks, that version's requests failed while younger ones were served.

**Cause.** The list of versions went by the prover with the most room. A loaded version that always had open requests never made way, and admission kept it so.

**Fix.** While accepted requests wait for a version that is not listed, all versions are busy, so that a loaded one drains. If a version that only some provers hold is stuck for a quarter of the deadline, the list is cut to what the next prover can hold, for two deadlines or more. A prototype always went by the second highest room. That would refuse versions on a healthy cluster with one large prover, and two provers could defeat it.

**Test.** `TestAcceptedRequestsGetTheirVersionLoaded`, in `internal/role/scheduler/plan`.

**Cost.** All tenants are answered busy while a version drains, and the version that makes way is refused until there is room again.
