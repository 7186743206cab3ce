# O11: a replaced store was given its successor's keys

**Who found it.** An independent tester.

**How it showed.** A store ran from the operator's folder, and hung. `store replace` moved it to another host, and said that the old one was shut out. That one woke, took up the successor's certificate, and joined after a restart.

**Cause.** The successor's keys are written over the store's folder, and nothing asked whether a process was running from it.

**Fix.** The command refuses while that folder's data is locked. A supervisor may still start the old store from there afterwards. So before it joins, a store calls its own address, and stays out if another process answers.
That did not help while the successor was silent, and the old one could then copy the results (O44). So a store that was replaced joins only once it has heard its own answer at that address.

**Test.** `TestAStoreThatRunsFromTheOperatorsFolderIsNotGivenItsSuccessorsKeys`, `TestAReplacedMachineCopiesNothingWhileItsSuccessorIsSilent` and `TestASecondProcessWithAStoresKeysDoesNotJoin` in `internal/storage/store/builtin/server`.

**Cost.** A store that can't reach its own address joins a second later, and a successor that can't does not join, and says why. A store's report has one more field.
