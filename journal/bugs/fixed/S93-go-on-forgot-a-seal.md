# S93. `store go-on` forgot a seal that only a note remembered

An independent tester found this way around the fix for S81.

**How it showed.** One store missed a move to external storage. Of the two that were sealed, one was gone and the other lost its state. A go-on from an old folder started them from the third's state, and a gateway that had been left behind gave an ID a second result.

**Cause.** The file `sealed` stopped only a store's answers to gateways, and not its vote.

**Fix.** Each store tells a round whether it has that file, and whether its state has the seal. No round starts anybody if one has the file and none has the seal.

**Test.** `TestNoRoundUndoesASealThatOnlyANoteRemembers`, in `internal/storage/store/builtin/server`.

**Cost.** A round's reply has two new fields. If the move was interrupted, such stores can finish it only with `--accept-loss`.

**Since then.** Nothing makes a seal any more, and a store that has noted one does not start. The tests are in `sealed_test.go`. See [one-history.md](../../one-history.md).
