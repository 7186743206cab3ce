# S83. `fsck` passed an old list of the models' files

This bug was noticed while another was being fixed.

**How it showed.** A stopped store had an earlier `archive/model-files`. `fsck` found no damage, though with no quorum the store could not have served the later models' cards.

**Cause.** `fsck` checked only that the file was there and matched its checksum.

**Fix.** It compares the list with the store's state. A running store does so itself, each time that it has read its archive through, and writes the list again.

**Test.** `TestFsckFindsAnOldListOfTheModelsFiles`, in `internal/storage/store/builtin/server`.

**Cost.** A store that was killed just after a model's file was stored is reported too, until it has run again.
