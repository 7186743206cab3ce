# After an interrupted replacement, `keys retire` kept the old key

**How it showed.** `keys replace admin-token` was killed while it waited for a gateway. `keys retire` then said that the old token was retired. It had retired the new one, and both gateways took the old.

**Cause.** `cluster.json` was saved only after the nodes had been called, and `retire` kept whichever key that file named.

**Fix.** A replacement first notes that it has begun, and has the new key in all of the operator's files before it sends any. `retire` refuses while that note stands, or while the files disagree on the newest key, and says so when nothing was left to retire. `keys status` names an interrupted replacement, and no longer calls a node's keys the newest if its file was never written.

**Test.** `TestARetirementWaitsForAnInterruptedReplacement` in `internal/node/rpc`.

**Cost.** None.
