# AS3. An issuer's error page withdrew all its keys

An independent tester found this by reading.

**How it showed.** The issuer's address for keys answered 200 with JSON that had no `keys`. Every good token then got 401.

**Cause.** The gateway took that for an empty list.

**Fix.** It is a failed fetch, so the last keys stay, as in any outage. An empty list still withdraws them all.

**Test.** `TestAnAnswerWithNoListOfKeysIsAnOutage`, in `internal/role/gateway/issuers`.

**Cost.** None.
