# C7 and K2: one enrolment token exhausted the scheduler

**How it showed.** With 200 names, an independent review took a gateway to 3,370 MiB, and kept an honest prover from loading the model. In the simulator, 300 names that were there when a term began made 1,742 requests fail.

**Cause.** Every bound was for one name, and nothing bounded the names. Calls waited for their turns with their bodies unread and unchecked, and a call with no body kept its turn for two minutes. Every name that called in a term's first 5 s was trusted with retries, and every name's record was kept for the term.

**Fix.** Each node lets `max_replicas` names connect, 128 by default, and the scheduler paces the new ones and forgets those that are long gone. A body that is too long is refused at once, and a short one is read before its call takes a turn. The replicas share budgets of bytes for their requests and replies, and have their own turns for downloads. A name is known to a new scheduler only if the last one knew it. A task that replicas have had twice goes to a prover with its own certificate. What is left is that the token's holder can keep out honest replicas, which nothing tells apart from its own names. K2's boasts are C3, and its provers in league are C8. The wait for each further copy of a task still doubles without a limit, so provers in league that have certificates of their own can pass a task among themselves until its requests fail. `TestIdleNamesKeepOutNoHonestReplica` and `TestProversInLeagueCannotKeepATaskFromAnHonestOne` show those two, and are marked as expected to fail.

**Test.** `TestReplicasBeyondTheLimitAreRefusedAndOtherProversAreNot` in `internal/node/rpc`; `TestCallsWithNoBodiesHoldUpNoDownload`, `TestAsManyHonestReplicasAsAreAllowedAreServed` and `TestReplicasThatHoldAllTheirBytesKeepOutNoOtherProver` in `internal/role/scheduler`; `TestANameIsNotKnownForBeingThereWhenATermBegins`, `TestReplicasWithAGoodRecordCannotKeepTasksFromOtherProvers` and `TestAReplicaThatIsLongGoneIsForgotten` in `internal/role/scheduler/plan`.

**Cost.** A cluster with over 128 replicas needs `init --max-replicas`. `node.json` has the field `max_replicas`, and the saved speeds have `known`.
