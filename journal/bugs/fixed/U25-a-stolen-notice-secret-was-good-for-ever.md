# The secret that signs retirements could not be replaced

**How it showed.** It was the known cost of the fix for [U17](U17-a-thief-could-retire-the-keys.md). Someone who once stole `gateway-secrets.json`, and could later act as a store or a gateway or write to the database, could retire the cluster's present keys, however often they had been replaced since. That stops the cluster.

**Cause.** One secret signed every notice for the cluster's whole life.

**Fix.** Every replacement makes a new secret, and a key can be retired only by the secret that was made with it (`pki/notice.go`). So a stolen file has power only over the keys that existed then, and replacing those ends it. A store's replacement is signed with the secret of the oldest authority that is still trusted, and is believed only while that authority is. Each `keys.json` lists the replacements that had been made when it was written, so those outlast the authority.

Simply changing the one secret would have brought back U5: a node with an old file could not have checked the news that its own keys were retired.

**Test.** `TestAStolenNoticeSecretCanBeReplaced` in `internal/node/deploy`, and `stolen_test.go` in `internal/node/rpc`.

**Cost.** `gateway-secrets.json` gains `earlier_notice_secrets`, and `keys.json` gains `earlier_notice_keys` and `successors`. The lists of keys grow by one entry for each replacement. The answer to an enrolment carries the same public keys. A gateway with an old file can't pass on the retirement of a key that is later than that file. A store that has missed both another's replacement and the retirement of the authority learns of the replacement only once it has its new `keys.json`.
