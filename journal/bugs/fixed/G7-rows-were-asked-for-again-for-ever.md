# G7. An `infer` that was taken in part was told for ever to try again

**How it showed.** Some rows of a call were accepted, and the model then switched to other inputs. Every further attempt got 503 from an idle cluster. A call whose later row conflicted got 409 after its first had been recorded. P5 is the same bug.

**Cause.** Every refusal of a later row but 409 became a 503, and rows were recorded before the others had been looked up.

**Fix.** All the rows are looked up before any is recorded. If one stands and the rest are refused, the answer is 503 only for a refusal that may pass. Otherwise it is 409, and names a row that can be fetched.
The review's script for P5 got its partial call from the tenant's rate, which P7's fix no longer allows. A copy of it that first sends the leading rows with `PUT` was used in its place.

That 409 has no rival, so an independent check counted it as a broken promise, [P9](P9-a-switch-divided-a-calls-rows.md). The stores now accept a call's rows in one commit.

**Test.** `TestRowsThatCanNeverBeAddedAreNotAskedForAgain` and `TestARowThatConflictsKeepsTheOthersFromBeingRecorded`.

**Cost.** One more read of the stores for each new row.
