# One retention for a cluster

## The problem

The retention was each node's own setting, and every scheduler deleted by its own. So the shortest won, and one old file destroyed results ([LD1](bugs/fixed/LD1-an-added-scheduler-deleted-by-the-old-retention.md)).

## Whose word counts

The options were weighed on paper.

| Option | Why, or why not |
|---|---|
| Keep it in the ledger, and change it by a command | The guide of 0.2.0 says to edit `node.json`. Whoever lengthened it that way afterwards would lose results. A restore would also bring back a shorter one, so it would need a confirmation |
| Ask every node before each deletion | One dead gateway would stop all deletion |
| Use the longest | Gateways serve from their caches whatever is younger than their own setting, so that would be safe. But nobody would notice the difference, until the node with the longest was revoked |
| **Each node declares its setting in the stores, and all must agree** | Built. A node that is down counts with its last declaration. No record or command changes, so upgrades roll |

A declaration is a cached value, so that an idle cluster is not newer than its backup. It names its incarnation, since a restore brings back old ones. A node with none stops deletion, and that includes a node of 0.2.0.

Agreement does not help if every node gets an old file at once. The guide has the operator copy the files out after `add` and `revoke`, so those commands first bring the files up to date. They never shorten an existing node's retention.

## Which time counts

Ages were timed by the machine's uptime, so they ran on while no tenant could fetch anything ([KN12](bugs/fixed/KN12-results-expired-during-an-outage.md)).
Each gateway now adds up the time for which it has had a lease and [a quorum](bugs/fixed/VS2-a-job-aged-with-no-quorum.md), and a keeper takes one gateway's sum for its stopwatch. The marks already allowed for a change of stopwatch. Each change loses up to one pass, which is a 50th of the retention or a minute.

Having the scheduler count only its own passes would have been simpler. But outcomes would then not age while the schedulers alone were down.
