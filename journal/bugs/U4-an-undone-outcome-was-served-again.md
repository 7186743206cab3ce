# A restarted gateway served an outcome that a go-on had undone

**How it showed.** A store that was left out kept running. A gateway restarted while it reached only that store, and gave an ID its old score again.

**Cause.** The gateway kept the newest incarnation that it had met only in memory.

**Fix.** It saves that in its data folder before it uses any answer from it. Until its first answer it tells each store what it has saved, and a store of another incarnation answers only if a majority confirm its own there and then. The saved counter is not simply a floor, since a restore onto empty hosts may lower the counter.

K4 is what is left: a gateway that never met the new incarnation, or was put back to a folder from before it, still believes such a store. All that the two can see is the same as after the loss of a majority, when the third promise has them answer. So no rule keeps both promises there, and `store go-on` tells the operator to stop that store.

**Test.** `TestARestartedGatewayDoesNotBelieveAStoreThatWasLeftOutRunning` and `TestARestartedGatewayReadsFromALoneStore` in `internal/store/builtin/server`. `TestAGatewayThatMissedAGoOnDoesNotBelieveAStoreThatWasLeftOutRunning` is expected to fail.

**Cost.** A gateway with an empty data folder, and an operator's command, need a store that can reach a majority for their first answer. A gateway has a new file, `last-incarnation`.
