# ST4. An old disk gave out an erased tenant's rows

**Found by** an independent test of the stores.

**How it showed.** One store was down, and another came back with a disk from before an erasure. A gateway that started then gave an auditor the erased rows, and their key.

**Cause.** With no quorum a store answers with its archive's copy of the keyring, and the client took the first answer. Callers that must not miss an erasure used that same call.

**Fix.** Those callers ask for `store.LatestKeyring`, which needs a quorum: the auditor's segments, and both checks that a name has not been erased. Any other read asks for a quorum first, and after half a second takes the latest copy of all the stores that answer.

**Test.** `TestAnOldDisksKeyringIsNotTakenForTheLatest`.

**Cost.** An auditor's segments get 503 while the stores have no quorum. Tenants' results don't.
