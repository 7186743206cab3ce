# AC15. Two copies of the folder gave out one name

An independent test of access found this.

**How it showed.** `prover add` from two copies at once gave both provers one name.

**Cause.** Nobody looked at whose entry the stores had kept. On PostgreSQL the last entry won, and in Raft the first.

**Fix.** The first wins on both. Each entry has a random part, and the loser takes the next name before its node is listed anywhere.

**Test.** `TestNodesThatAreAddedAtOnceShareNoNameOrPort`, in `internal/admin/access`. The stores' conformance test has the rule that the first wins.

**Cost.** None.
