# UO7. `status --wait --without` never ended during an upgrade

**Found by** an independent test of the operator's tools.

**How it showed.** One store was away, and the others were upgraded first, as the guide says. The command exited 3 while the cluster served.

**Cause.** It waits for the field `restartable`, which a gateway of 0.2.0 does not send.

**Fix.** Beside such a gateway, `status --dir` asks the stores themselves. With `--gateway` it can't, and says so when its time is up. Taking "caught up" for enough would let a store restart before the others could take it back.

**Test.** The fix went when [releases stopped running together](../../one-stop.md). `TestStatusWaitsUntilAStoreMayRestartWhileAnotherIsAway`, in `test/storage`, still holds the flag.

**Cost.** None.
