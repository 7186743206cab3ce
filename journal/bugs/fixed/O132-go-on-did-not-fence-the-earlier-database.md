# O132. `store go-on` did not fence the earlier database

An independent tester found this bug.

**How it showed.** A zone with the database and one gateway was cut off, and the operator went on with an empty database. When the zone came back, that gateway accepted requests in the old database, under an old version, and took a revoked token.

**Cause.** A gateway looked for a later incarnation in the bucket only when it or the database's server had started.

**Fix.** It lists the incarnations while it writes each change's marker and each segment, before the transaction that lets it confirm them. So nothing that arrives after a go-on is confirmed by the old database, which is marked as old for good. It also lists them once a second, which ends that database's reads. And since [O131](O131-go-on-told-no-gateway-on-external-storage.md) the go-on refuses until such a gateway is named.

**What is left.** A gateway that was named, and was not switched off, can answer reads from the old database until it has reached the bucket. That is K4. So is one that keeps both an old database and an old bucket, where nothing shows the go-on. `status` at such a gateway advises another go-on, where its configuration should be corrected.

**Test.** `TestADatabaseThatAGoOnLeftBehindConfirmsNothing`, in `internal/storage/store/external`.

**Cost.** One listing for each marker of changes and each segment, made at the same time as the write, and one a second for each gateway. Nothing is confirmed while the bucket can't be listed, and `status` says so.
