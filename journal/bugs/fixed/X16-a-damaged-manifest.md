# One model's damaged manifest left the whole cluster with no scheduler

**How it showed.** One bit of a manifest was flipped while a batch of that model was recorded, and the gateway restarted. No term began again, so a healthy model's requests were refused too.

**Cause.** A new scheduler waited for each recorded batch's manifest, and the bucket's client keeps trying a damaged object.

**Fix.** The manifests are read side by side, for 10 s at most. A batch whose manifest has not come is dropped, and its requests are batched again once it can be read. Publishing the file again mends it (X8).

**Test.** `TestAManifestThatCannotBeReadStopsNoOtherVersion`, in `internal/role/scheduler`.

**Cost.** If the stores take over 10 s to give a manifest, a new scheduler proves that version's unfinished batches afresh.
