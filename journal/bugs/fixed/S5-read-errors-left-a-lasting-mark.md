# Read errors that passed left intact stores marked as damaged

**How it showed.** After 15 s of EIO on every store, none came back, even when restarted.

**Cause.** Any error of the scrub was written to a lasting marker, and a store that had found no log never looked again.

**Fix.** Only a state that differs from the majority's is marked on disk. Any other damage is met again when the files are read, which a waiting store now does every few seconds. An only store exits for a file that is wrong or missing, and waits for one that can't be read. The archive had relatives: a staged segment that could not be read was set aside, an item stayed damaged until a peer replaced it, and a list of model files that could not be read was overwritten with an empty one.

**Test.** `TestStoresComeBackOnceTheirFilesCanBeReadAgain` in `internal/storage/store/builtin/server`, and `TestAReadErrorLeavesNoMark` in `archive`. The list of model files has no test.

**Cost.** A store that stops for damage reads its state once more.
