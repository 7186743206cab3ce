# O11: a replaced store was given its successor's keys

**Who found it.** An independent tester.

**How it showed.** A store ran from the operator's folder, and hung. `store replace` moved it to another host, and said that the old one was shut out. That one woke, took up the successor's certificate, and joined after a restart.

**Cause.** The successor's keys are written over the store's folder, and nothing asked whether a process was running from it.

**Fix.** The command refuses while that folder's data is locked. A supervisor may still start the old store from there afterwards. So before it joins, a store calls its own address, and stays out if another process answers.
That can't help while the successor is silent. Raft's messages go only to the successor's address, so the old one never takes part in a quorum, but it could copy the results.

**Test.** `TestAStoreThatRunsFromTheOperatorsFolderIsNotGivenItsSuccessorsKeys` and `TestASecondProcessWithAStoresKeysDoesNotJoin` in `internal/store/builtin/server`.

**Cost.** A store that can't reach its own address joins a second later. A store's report has one more field.
