# ST1. In a pact, a store voted without the jobs' inputs

**Found by** an independent test of the stores.

**How it showed.** With one store away, the other two got empty disks in turn, each once the other was ready. Thousands of accepted lines never got an outcome, and the third store could never join again.

**Cause.** A pact's round waited for the segments alone, and `/readyz` only asked whether the voter ran. A join waited for every piece, even one that no store had.

**Fix.** The best log's store lists all that its log names, applied or not. Each store of the round copies that before it votes, even if it has kept its own log. `/readyz` follows the archive. A join does without what no store has.
`status --wait --without` waits until a store may restart while a zone is away. See [What a store vouches for](../../whole-inventory.md).

**Test.** `TestInAPactAStoreVotesOnlyWithTheModelsAndTheJobsInputs` and `TestAPieceThatNoStoreHasStopsNeitherAPactNorAJoin`.
The first fix also made a store that had kept its log wait for a segment that both had lost. `TestASegmentThatBothHaveLostStopsNoRestartInAPact` shows that.

**Cost.** While a zone is away, an empty disk stops work until the models and the inputs have been copied too. Any restart then waits for one turn of the scrub, of up to 1 GiB.
