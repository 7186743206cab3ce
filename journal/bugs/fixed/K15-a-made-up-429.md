# `TrySubmit` said busy of an ID that had been accepted

**How it showed.** With 256 submissions in progress, the client made up a 429. A caller who took the ID for free, and sent the claim under another, had it scored twice.

**Cause.** The client used the gateway's refusal for a request that it had not sent. It also passed on a 429 for the card after a 202, and one gateway's 429 after another had left the request in doubt.

**Fix.** A request that was not sent, or that is in doubt, gets `ErrTryLater`, on which `Submit` backs off as it does for busy. A 429 for anything that an accepted request is owed is tried again. A probe that was not sent no longer ends a gateway's exclusion.

**Test.** `TestAnIDThatMayBeAcceptedIsNeverBusy` and `TestAGatewayThatIsBehindIsSentNoMore` in `client`. The second used to expect the made-up 429.

**Cost.** Callers of `TrySubmit` have one more error to handle.
