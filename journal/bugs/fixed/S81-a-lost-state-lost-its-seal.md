# S81. A store that lost its state lost its seal

This was a part of [X45](X45-stores-that-lack-the-seal.md) that had no test.

**How it showed.** After a move to external storage, a store's `state` folder was lost. `restore --accept-loss` from an old folder then passed, and the store could serve a gateway that was left behind.

**Cause.** The state held the only record of the seal.

**Fix.** A store that has applied a seal also writes the file `sealed` in its data folder. `restore` refuses a folder with that file, and a store that has it answers no gateway, whatever its state says. The store that the move asks writes it before it answers, and the others within a tenth of a second. A disk that is emptied, or goes back as a whole, still loses both records, which is X45.

**Test.** `TestAStoreWhoseStateIsLostOrOldStaysSealed`, in `internal/storage/store/builtin/server`.

**Cost.** One empty file.

**Since then.** Nothing makes a seal any more, and a store that has noted one does not start. The tests are in `sealed_test.go`. See [one-history.md](../../one-history.md).
