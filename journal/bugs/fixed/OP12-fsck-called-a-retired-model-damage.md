# OP12. `fsck` called a retired version's weights damage

**Found by** an independent test of the operator's tools.

**How it showed.** A version was retired during a check of a running cluster. `fsck` exited 1, and a second run passed.

**Cause.** It listed the blobs first and read them last, and the stores had deleted them meanwhile. It asked the cluster again only about jobs' pieces, and before it read them.

**Fix.** For any blob or piece that is missing, it asks whether the cluster still names that.

**Test.** `TestABlobThatIsRetiredDuringACheckIsNoDamage`.

**Cost.** One call for each missing file.
