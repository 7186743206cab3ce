# SA12. A lost piece held up the rest of its job

We found this while tracing why such a job could not be cancelled. The lines after a lost piece were neither proved nor cancelled.

**Cause.** The scheduler always read a job's first pieces.

**Fix.** It reads first those that have failed least often.

**Test.** `TestALostPieceHoldsUpNoOtherOfItsJob`.

**Cost.** None. The lost piece's own lines are [SA13](SA13-the-lines-of-a-lost-piece-cannot-be-cancelled.md).
