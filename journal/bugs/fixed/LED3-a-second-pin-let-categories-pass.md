# LED3. A second pin let categories be scored as codes

**Found by** an independent test of earlier leads.

**How it showed.** The old version encodes a column, and the new one takes its codes. With the old one pinned first, `submit` gave 20 wrong scores of 30.

**Cause.** A table was checked against the first card alone.

**Fix.** Go's reader gets every card to which the rows may go, and a folder keeps them all. Python reads the claims by each version, and sends them only if all make the same requests. A version that is published during a run gets none of its rows.

**Test.** `TestACategoricalColumnNeedsEachVersionsEncoder` and `test_claims_go_only_to_the_versions_that_read_them_alike`.

**Cost.** During a rollout Python converts the claims once for each version.
