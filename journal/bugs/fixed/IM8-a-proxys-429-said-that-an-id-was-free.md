# IM8: a proxy's 429 said that an ID was free

An independent test of the clients found it.

**How it showed.** `TrySubmit` returned `ErrBusy` for an ID that had a result.

**Cause.** A proxy's 429 was taken for a gateway's.

**Fix.** One with no gateway's problem in it is `ErrTryLater`.

**Test.** `TestOnlyAGatewayCanSayThatAnIDIsFree`.

**Cost.** None.
