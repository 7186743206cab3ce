# ACC10. `outcome_lost` was not in openapi.yaml

**Found by** an independent test of the API.

**How it showed.** Four operations answered 410 for a given-up outcome, and listed no such status.

**Cause.** The tests that hold every answer to the file gave no lone request up.

**Fix.** Three of them list it now, as does `POST /v1/receipts`. `POST /v1/known` answers 200.

**Test.** `TestEveryCallAgreesOnWhatIsGone` covers it. Before the fixes it failed at its first check of a loss, so it was not seen to fail for each bug alone.
