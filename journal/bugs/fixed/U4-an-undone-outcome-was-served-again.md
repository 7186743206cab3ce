# A restarted gateway served an outcome that a go-on had undone

**How it showed.** A store that was left out kept running. A gateway restarted while it reached only that store, and gave an ID its old score again.

**Cause.** The gateway kept the newest incarnation that it had met only in memory.

**Fix.** It saves that in its data folder before it uses any answer from it. Until its first answer it tells each store what it has saved, and a store of another incarnation answers only if a majority confirm its own there and then. The saved counter is not simply a floor, since a restore onto empty hosts may lower the counter.

An independent review broke that first fix. The store that was left out and one that had been rolled back were a majority, so they confirmed the old incarnation, and the gateway saved that in place of the new one. Now every store must confirm an incarnation whose counter is no higher than the saved one. [K4](K4-a-gateway-missed-a-go-on.md) is about a gateway that never met the new incarnation.

**Test.** `TestARestartedGatewayDoesNotBelieveAStoreThatWasLeftOutRunning`, `TestARestartedGatewayReadsFromALoneStore`, `TestARestartedGatewayDoesNotFollowAMajorityBackToAnOlderIncarnation` and `TestAGatewayFollowsARestoreThatLowersTheCounter` in `internal/storage/store/builtin/server`.

**Cost.** A gateway with an empty data folder, and an operator's command, need a store that can reach a majority for their first answer. After a restore that lowers the counter, a gateway needs every store once. A gateway has a new file, `last-incarnation`.
