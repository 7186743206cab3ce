# G4. An `infer` whose rows had results was told that it was not recorded

**How it showed.** A call of several rows was sent again while its tenant had room for the body and not for its values. The answer was 429. A client that believed it would have had the claims scored twice.

**Cause.** With no room to split the call, the gateway took it for one request and looked up the ID `a`. The rows are `a.0` and `a.1`. Two later wants of room had the opposite fault: they answered 503 to a call that was new.

**Fix.** All three go through `RefuseCall`, which says busy only if neither the call's ID nor its first row's is known. No call records another row before its first.

**Test.** `TestRowsAreBusyOnlyIfTheyAreNew`.

**Cost.** One more read of the stores for such a refusal.
