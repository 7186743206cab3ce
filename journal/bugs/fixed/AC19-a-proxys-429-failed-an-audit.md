# AC19: a proxy's 429 failed an audit

An independent test of access and audits found it.

**How it showed.** One 429 gave "segment 2: missing or damaged".

**Cause.** `ReadLog` took any refusal as final.

**Fix.** The log is owed, as a result is: only a gateway's own 404 ends the call. If 429s go on for a minute, the audit says that it could not be finished.

**Test.** `TestAProxys429SaysNothingOfTheLog`.

**Cost.** None.
