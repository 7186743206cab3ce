# Publishing a lost model again stored nothing

**How it showed.** After a go-on had lost a model's files, `model publish` reported success, and the model's requests and receipts still got 503.

**Cause.** A gateway stored nothing for a version that the catalog listed.

**Fix.** It reads the version's files, and stores those that it can't read. If the manifest was among them, the trial is made again.

**Test.** `TestPublishingAgainStoresTheFilesThatWereLost` in `internal/role/gateway`.

**Cost.** Publishing a listed version reads its files once.
