# F6. An upgrade stranded published versions

**How it showed.** A cluster with an active model from `quantize_static` was upgraded. All three open requests failed, and a new one got busy, while `status` said ready.

**Cause.** Provers imported the stored ONNX file again, and the new importer made another model of it than the card named.

**Fix.** The gateway stores [the compiled model](../../compiled-model.md), and provers and the referee load that. A release that changes the protocol has [a migration](../../migration.md), and refuses new requests until it has been run.

**Test.** Every cluster in `internal/role/scheduler`'s tests proves and referees a version whose ONNX file no importer takes. `TestWhatPackagesMustNotDependOn` keeps the importer out of the prover and the scheduler. `test/upgrade` runs on what 0.1.0 stored.

**Cost.** The stores hold each version twice: 127 MB in place of 62 for the 60M model.
