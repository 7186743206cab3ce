# ACC3. One lost outcome stopped a whole file

**Found by** an independent test of the API.

**How it showed.** `POST /v1/known` answered 410 for a list with one given-up ID, so `submit` scored nothing of the file. The relay stopped at such a record too. `POST /v1/receipts` said nothing of the ID.

**Cause.** `known` read each outcome's segment, and no client knew the code `outcome_lost`.

**Fix.** `known` asks only the index, and a wait lists a lost ID as withheld. The client has `ErrLost`, which `submit`, `fetch` and the relay take as one claim's end.

**Test.** `TestEveryCallAgreesOnWhatIsGone` covers it. Before the fixes it failed at its first check of a loss, so it was not seen to fail for each bug alone. `TestALostOutcomeIsItsClaimsEnd`, `TestALostOutcomeIsADeadLetter` and `TestSegmentsGoAndComeBack` have the clients.

**Cost.** With the log's key, a client at first took the gateways' word for a loss. That was [FXG3](FXG3-a-denial-passed-for-a-logged-loss.md).
