# NC2. Two rounds of cosigning raced

An independent test of the core suspected it, from the code.

**How it showed.** Only in a test: a call to a witness had one round's proof and the other's size. A witness refuses that as another history. Two first rounds could also write one map at once, which ends a Go program.

**Cause.** The code took rounds to run one at a time, but package `latest` runs two if the first takes over a second.

**Fix.** Each call has its own copy of the size, and the map is a `sync.Map`. Rounds still overlap, or a caller would wait twice for a silent witness.

**Test.** `TestACallSendsTheSizeOfItsOwnProof`. No test has shown the race on the map.

**Cost.** None.
