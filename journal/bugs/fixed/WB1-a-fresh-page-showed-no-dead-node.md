# WB1: a fresh page showed no dead node

An independent test of the pages found it.

**How it showed.** With a prover, a sealer and a scheduler down, a new tab had only green rows.

**Cause.** The page remembered provers for each tab, and knew no other node by name.

**Fix.** It lists first every node that the status says is down, and remembers nothing.

**Test.** `TestTheLivePageSaysWhatIsSoOrThatItDoesNotKnow`.

**Cost.** None.
