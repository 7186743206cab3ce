# C5: a model that only added provers fit was busy for good

**How it showed.** A larger prover was added for a new model, whose trial passed. Every request for it was then refused on an idle cluster.

**Cause.** A prover gets a share of the throughput only when the whole fleet outdoes itself. A trial on a few added provers never makes it do so, and their pool was never measured.

**Fix.** A pool with no share counts for its fastest timed prover alone.

**Test.** `TestAModelThatOnlyAddedProversFitIsAccepted`, in `internal/role/scheduler/plan`.

**Cost.** None. Several added provers count as one until the whole fleet has been busier than before.
