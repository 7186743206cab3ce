# L5: a table could not be finished across a switch

An independent tester found this bug.

**How it showed.** A table was submitted with two versions pinned, of which the second took one more column. After the switch the remaining rows did not fit, and with the pins in the other order the earlier rows did not match their receipts.

**Cause.** Every row was converted by the first pinned version's inputs. A row's request has to be the same on every run, so it can't follow the version that is active.

**Fix.** A table or a data frame is refused, before any ID is spent, if its pinned versions take different inputs. The error says to pin one at a time.

**Test.** `TestUsers/SubmitATable`.

**Cost.** One more card is fetched for each pin. A version that is not yet published is passed over, after at most ten seconds, and its rows are refused later if they do not fit.
