# G4. An `infer` whose rows had results was told that it was not recorded

**How it showed.** A call of several rows was sent again while its tenant had room for the body and not for its values. The answer was 429. A client that believed it would have had the claims scored twice.

**Cause.** With no room to split the call, the gateway took it for one request and looked up the ID `a`. The rows are `a.0` and `a.1`. Two later wants of room had the opposite fault: they answered 503 to a call that was new.

**Fix.** All three go through `RefuseCall`, which says busy only if neither the call's ID nor any of its rows' is known. The first fix read only the first row, since no `infer` records another before it. An independent review broke that with a `PUT` of `a.1`, after which the call was still told 429.

**Test.** `TestRowsAreBusyOnlyIfTheyAreNew` and `TestACallWithNoRoomIsNotBusyIfAnyOfItsRowsIsKnown`.

**Cost.** One read of the stores for each row of such a refusal. With no memory to spare they go one at a time, so a new call of hundreds of rows may then get 503 in place of 429.
