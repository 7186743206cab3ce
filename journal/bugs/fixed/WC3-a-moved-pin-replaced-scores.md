# WC3: a moved pin replaced scores

An independent test of the fixes to the clients found it.

**How it showed.** With `--no-receipts`, a rerun under a new pin left errors in place of the old scores.

**Cause.** UL13's fix covered only the gateway's refusals, and not the client's.

**Fix.** It covers both.

**Test.** `TestAMovedPinReplacesNoScore`.

**Cost.** None.
