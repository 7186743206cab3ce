# ZK3: A request file exhausted the verifier

**Who found it.** An independent test of proofs and receipts.

**How it showed.** A request of 12 MiB, `{"inputs":[0,0,…]}`, took 3.1 GiB in `verify`. In Node it ended the verifier, and every later call failed.

**Cause.** Package json makes a whole tensor for each item. Only the gateway had a guard against that.

**Fix.** The guard moved to package `strictjson`, and every parse of a request file begins with it. Its limit there is more inputs than a card can have. The verifier for WebAssembly refuses files beyond the command's limits, and the package for Node starts a new one if it has ended.

**Test.** `TestAListOfZerosIsNotParsedAsTensors`. `test/users/testdata/verify.mts` gives the package for Node that request and files that are too long, and ends its verifier. That showed that an ended verifier's timers still ended the process, so they are now cleared.

**Cost.** One more scan of a request of over 128 KiB.
