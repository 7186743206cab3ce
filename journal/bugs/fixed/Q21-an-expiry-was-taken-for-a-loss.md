# Q21. An expiry was taken for a loss

**How it showed.** A client that came for its result after the retention raised the alarm that the network had denied an accepted request.

**Cause.** An expired ID is free, so the stores can't tell it from one that they have lost, or never had.

| Option | Why, or why not |
|---|---|
| Keep a record of each expired ID | That is what retention is meant to delete |
| The 404 gives the retention | The client's clock would decide, and deletion may be late by any time |
| The 404 has a proof of the log's notice | A notice names a segment and no time, so it takes two proofs and a search for the notice. An audit already checks both |
| **The 404 gives the time of the last outcome that has expired** | Built. The client compares that with its acceptance's, as an audit does |

That time is not signed, so the client still stops, keeps the acceptance, and says whose word it has.

**Test.** `TestA404IsAnAlarmUnlessOutcomesAsNewHaveExpired`, and a late `fetch` in `TestRetention`, on both kinds of storage.

**Cost.** Under a retention, such a 404 reads the ledger twice.
