# KN2. Stores that go back together may not be noticed

**Found by** an independent test of what the project's own pages admitted.

**How it showed.** All the stores went back to a snapshot, and an ID took a second claim. In one form every gateway had been killed just after the first claim's 202. In the other, the only gateway that was running had an empty disk.

**Cause.** Only a gateway's mark shows such a loss. It was saved on a timer, up to 0.6 s after the answer. A gateway with an empty disk has none.

**Fix.** The built-in stores' client writes each new mark to `data/last-mark` before its caller gets the answer. Calls share a write. It makes no fsync, and waits for a disk that hangs only once, for 0.1 s.

**Test.** `TestAGatewayThatIsKilledAtOnceStillKnowsThatTheStoresHaveGoneBack`. `TestAGatewayWithAnEmptyDiskIsNotAnsweredByStoresThatHaveGoneBack` is expected to fail.

**Cost.** One small write for each answer that shows a later state.

**What is left.** The second form is open, and so is the first on PostgreSQL, or if the gateway's host also loses power.
Asking the other gateways for their marks does not help: one that runs stops the stores by itself, and here none does.
The nodes that run hold exactly what they would if nothing had happened since the snapshot. So they could only wait for every other gateway, and then one empty disk beside one lost gateway would stop a sound cluster.
