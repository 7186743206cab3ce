# A damaged blob that nothing named kept a store from being sound

**How it showed.** A publication failed and left a blob on one store. After a bit of it flipped, the cluster was never redundant again.

**Cause.** Damage was cleared only by a peer's copy, and no peer had one.

**Fix.** A blob whose contents are wrong, that no file names and that no peer gives, is set aside.

**Test.** `TestADamagedBlobThatNothingNamesIsSetAside` in `internal/storage/store/builtin/server`.

**Cost.** None.
