# DO2. A version that the stores had lost was activated

An independent test of the operator's tools found it.

**How it showed.** Every built-in store had lost the weights of an inactive version. `model activate` exited 0, and the name then answered 429 to everything.

**Cause.** The check asked only whether the state lists each file.

**Fix.** It also asks whether any store has the file's blobs. A blob counts as lost only if every store says so.

**Test.** `TestAVersionLacksAFileThatNoStoreHas`.

**Cost.** One more small call for each file, at a switch. While a store is away, the switch is still made.
