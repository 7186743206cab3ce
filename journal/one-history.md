# One ID has one outcome in one history

## The problem

Two known bugs gave an ID two outcomes, and rounds of guards had only narrowed them.

- [O136](bugs/fixed/O136-a-gateway-served-from-replaced-machines.md): all stores were cut off, replaced and restored. The old machines came back, and served a gateway from an old disk.
- [X45](bugs/fixed/X45-stores-that-lack-the-seal.md): a cluster was moved to PostgreSQL without its stores' seal. The stores were started again, and served a gateway with its old configuration.

A third, [S95](bugs/fixed/S95-stores-mistaken-for-this-hosts.md), made `restore` and `fsck` report on stores that ran elsewhere, because they guessed from files and addresses which stores were on this host.

## No guard can end the first two

Call a set of machines a *complete copy* if it can serve by itself: a quorum of the stores, or a database and its bucket, and a gateway. Let A be one, and compare two runs.

1. A is cut off from every other machine, and nothing else happens.
2. A is cut off. The operator takes it for lost, and makes a complete copy B from a backup. A client sends B a claim under a new ID.

A holds the same bytes and gets the same messages in both, so it does the same in both. In the first it must serve, since only a minority is missing.
So in the second it accepts another claim under that ID. B can't wait for A's consent either: to B, the second run is the same as one in which A has burnt, and there B must serve.

So one of three things has to give: A serves through the loss of a minority; B can be made without A; or one client can use both. The first is the brief's promise, and the second is what a backup is for.
The third costs least. **B is a new cluster, with its own authority and tokens.** A client of B can't be served by A, and A's clients can't be served by B.

The same argument covers a restore in place and a go-on, which keep the cluster's keys. Each begins another history, and rests on the operator's word that what was left out is switched off.
[promises.md](../docs/reference/promises.md) states that limit.

## The options

| Option | Why not, or what it costs |
|---|---|
| More guards: gossip among gateways, files in the user's home | The argument above. Each helps only if the two copies meet |
| No move without the seal | A cluster whose stores are lost could never use its backup. The seal also took ten fixes of its own |
| A new cluster that keeps the tenants' tokens | A client that lists an old gateway would still be served by both |
| A new cluster whose log has a new name | One `audit` could not take checkpoints from before and after, and every client would need two sets of keys |
| **A new cluster, new tokens, and a new key for the same log** | Chosen. Every tenant must be given a token, a key and `ca.pem`, and the machines get new folders |

## What carries over

`init --from OLD` lays the cluster out, and `restore` fills it.

| | |
|---|---|
| Outcomes, open requests, models, active versions | All, byte for byte. Every ID stays spent |
| Tenants | Their names come from the old `cluster.json`, since a backup does not know those that `init` made. So a revoked tenant gets no token. Their limits come from the backup |
| Tokens, certificates, revocations | None. 0.1.0 kept the tokens of added tenants when it loaded another cluster's backup |
| The log | The same name and tree, under a new key and a new origin. The old keys are listed as retired, so what they signed can be checked, and clients take nothing new from them |
| A client's checkpoint | It stops the client once, as after any restore. `audit --checkpoint` shows that nothing was lost |

Three rules keep the new cluster from losing anything unasked.

- It serves nobody until it has been restored. My first version let its stores found an empty cluster, in which every old ID was free.
- Before and after the copying, `restore` asks the old cluster whether the backup is its last. That is the old move's comparison without the seal. If the old cluster can't say so, the command needs `--accept-loss`.
- Built-in stores take another cluster's backup only if they have never run, so a mistyped folder replaces nothing.

## Replacing stores

O136 needs most stores to be replaced without their old machines' knowledge. `store replace` now refuses if that store and the successors that have not yet joined would be a majority.

I first wanted a simpler rule: a majority of the stores must answer. It would refuse to replace one store while another is silent, which is safe and has drills of its own.
It would also leave no way to keep what a lone survivor of three holds, which one replacement and a go-on do. That go-on leaves out a store, so it is under the stated limit.

## The guards

| Guard | Its bugs | Now |
|---|---|---|
| The seal's proposal, its destination, the names of databases, the rewriting of configurations | G41, G42, O24, S50, S73, X40, X82 | Deleted: the command is gone |
| Gateways that tell each other of a move, and the files `moved-…` and `….moved` | X45, X60 | Deleted: the command is gone |
| The comparison of the running stores with the backup; no gateway may run | G40, S43, S52, S70, U34, X13 | Kept, as `restore`'s question to the old cluster |
| Writing the file `sealed`, and rounds that look for it | S72, S81, S93 | Deleted. One rule replaces them: a store with that file does not start, and can't be restored. A sealed state still confirms nothing |
| Giving up an earlier database | G41 | Deleted. One that 0.1.0 gave up stays so |
| Guessing which stores are here | O2, O64, S74, S75, S95 | Deleted. The operator names them, unless the layout has one host |
| Dropping another cluster's revoked provers | U33 | Part of dropping all its tokens |
| Refusing a restore after a replacement | X80 | Kept: one replaced store may still have the last result |
| `up` counts its runs in the user's home (`deploy/runs.go`) | S80, S94, O100, O101, O120, O150, O151 | **Kept**, against the plan |

The count is the witness outside both copies that the argument asks for. Without it, `up` runs an old copy of a folder that was put back in its place, and an ID gets two outcomes (S80).
Its command can't go either: the guide moves a cluster by copying its folder, and a copy on another disk looks just like an old one.

A cluster of 0.1.0 already has `notice_secret`, so its keys can be replaced after an upgrade. Only folders from before that release lack it.

## A bucket that both copies share

A review of 0.3.0 proposed a lease in a shared bucket, to fence the old copy (KN14). On PostgreSQL the bucket already does so, since a go-on marks its incarnation there. For the built-in stores we weighed the cold bucket and the locked backup's.

| Option | Why not, or why |
|---|---|
| A lease that the stores must hold in order to serve | It is a cure. But an outage of the bucket would then stop all new work, which today needs no bucket. If the stores serve on while the bucket is silent, the argument above holds again: the old copy can't tell that from being cut off |
| A marker of each incarnation, which stops an older one when it is seen | It shortens the overlap, and only with a cold bucket. But the copy that was made last always wins, so a rehearsal of a restore would stop the real cluster. It does nothing for a copy of the disks, which has the same incarnation |
| **Make every meeting of the copies count** | Built. Copies of the disks have one incarnation, and a gateway that met both noticed only if their counts or their logs differed. Each copy's restart now begins [a branch of its own](disks-that-go-back.md), so a gateway, a store or a backup that has seen one copy's promise stops the other |

Copies that never meet remain a limit, and `TestACopyOfAClusterGivesNoIDASecondOutcome` is still expected to fail.
