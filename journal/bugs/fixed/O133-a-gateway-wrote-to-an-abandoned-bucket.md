# O133. A gateway wrote results to a bucket that had been abandoned

An independent tester found this bug.

**How it showed.** The cluster went on in a replica of the bucket. A gateway came back with the first bucket's URL, became the scheduler, and confirmed a result whose only copy was there.

**Cause.** A gateway refused a bucket whose incarnation was ahead of the database's, and not one that was behind.

**Fix.** It refuses both. The second leaves no mark on the database, so the other gateways go on.

**Test.** `TestABucketThatAGoOnLeftBehindIsRefused`, in `internal/storage/store/external`.

**Cost.** If the bucket loses both objects of the last incarnation, a gateway that restarts serves nothing until one is put back, or a go-on is run. At first there was only one: see [O170](O170-a-lost-incarnation-stopped-the-cluster.md).
