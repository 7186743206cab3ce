# ZK4: Node took any job's line for a request

An independent test of the proofs found it.

**How it showed.** Node accepted a receipt of `night/claim-3` for the request `claim-3`, with no `id`. Go and Python rejected it.

**Cause.** The WebAssembly verifier replaced the expected ID with the receipt's own, for the page's sake.

**Fix.** It does so only if that argument is left out, as the page does.

**Test.** `TestUsers/NpmPackage`.

**Cost.** None.
