# Keys that can be replaced, and provers that enrol

## The problem

An independent review from a buyer's side found that certificates lasted 20 years, that no command replaced any key, and that a gateway's public
TLS key was also its key to the stores. Each prover needed a certificate made with the authority's key, so provers could not be autoscaled.
The options below were weighed on paper. Only the chosen ones were built.

## Where keys live

| Option | Why not |
|---|---|
| In the stores, as tenants' tokens are | Nodes need their keys to reach the stores, provers never reach them, and a restore would bring a stolen key back |
| Separate PEM files, as before | A crash between the writing of a key and of its certificate leaves a node that can't start |
| **One file a node, which it follows** | Chosen. `openssl` can't read it as it is, so `keys status` shows the dates |

The command also sends each node its file, since otherwise every replacement on many hosts would need two rounds of copying. Following the file
is still needed, because a Kubernetes Secret is read-only to the node.

## The authority

The usual way has three steps: trust both, reissue, and distrust the old. Every tenant must fetch the new `ca.pem` between the first two, which no command can
arrange. With a cross-certificate in every chain, the first two steps become one, and tenants need do nothing.

We first meant to close every connection when an authority is retired. That would have cut the very call that retires it. So a node keeps each
connection's verified chains, and closes only those that it no longer trusts.

A list of revoked certificates would have to reach every node, stores included. Replacing the authority turned out to take half a second, so there is no list.
Provers used to be revoked by the hash of their certificate. Once certificates are renewed, that would leave the previous one good, so they are now revoked by name.

## Enrolment

| Option | Why not |
|---|---|
| Replicas share one certificate, and choose their names | One could answer in another's name, and get it banned |
| Gateways hold the authority's key | A stolen gateway could then pass for the operator |
| Names that the stores hand out | Enrolment would need a quorum, and the list would grow with every pod |
| **A constrained issuer on each gateway, and names from a hash of the key** | Chosen |

Name constraints bind a certificate's server names and not its subject, from which a node reads a caller's role. So `IdentityOf` checks that too. With
the check taken out, the test has a gateway's issuer certify an operator.

One token gives any number of names, and [200 of them had 43% of requests refused](reviews.md#a-hostile-prover-and-a-client-that-keeps-its-checkpoint). We looked for a cause to remove, by reasoning alone,
and found only the purpose of the token: a gateway can't tell 200 names of a thief from 200 new pods.

| Option | Why not |
|---|---|
| A cap on the number of replicas | The thief fills it, and then no honest replica can join. That is worse than now |
| A limit on the rate of enrolment | Names last, so it only delays the attack. The thief also uses up the rate, which honest replicas need for their renewals |
| One name for each address | Pods behind one NAT, and several provers of one machine, share an address. A thief in a cloud has many |
| A token for each replica | That exists already, as a prover's folder |
| **Say so in SECURITY.md, and test the remedy** | Chosen. A new token and then a new authority end all the names, without a list of them |

Our first loop enrolled again only when a replica lost the scheduler. One that was already searching when its authority was retired would have searched for an hour.
A search now ends after 10 s, and the replica enrols again.

## The log's key

Clients pin this key, so replacing it at a stroke would fail every request. Signed notes can carry several signatures, so both keys sign until the operator retires the old.
We considered having the old key endorse the new, so that clients follow by themselves. A thief could then move them to another key, so they don't.

`submit` treated a kept checkpoint that it could not open as damaged, and went on without it. With keys that change, an operator could have hidden a fork
by replacing the key. It now stops, and asks for the retired key.

## What to autoscale on

Batches shrink to use spare time, so processor time says little. The backlog is near zero until the cluster is overloaded. The gauge therefore prices the accepted
requests as in the steady class, and divides by a share of the provers' time. In the planner's simulator, with a model like the 60M one, provers of two cores,
a target of 5 s, and the number of provers set from the gauge every 15 s:

| Requests a second | With a half: provers, p99 | With a third: provers, p99 |
|---|---|---|
| 100 | 2, 9.0 s | 2, 8.9 s |
| 400 | 5, 10.0 s | 8, 5.1 s |
| 1,600 | 18 to 21, 7.1 s | 28 to 33, 4.2 s |

We had guessed a half, since that is what batches' fixed costs may take. It keeps up, and misses the target by far, so we chose a third. At light load neither
meets the target, and the operator must set a minimum.

## Under load

The cluster was three stores, two gateways, two provers and two replicas, each a process with two cores, on one machine of 32 cores that other work kept heavily
overloaded. `load` offered 400 requests a second for 200 s to a model of 4M parameters, by HTTPS. Its client had only the first log key, and checked each result's inclusion.
About every 5 s one thing changed, five times each: the authority, all certificates, the admin's token, the enrolment token, the log's key, the
public certificate from another authority, and a replica, which was sent SIGTERM and started again.

| | Offered | Verified | Refused, failed, lost or late | p50 | p99 | Worst | The machine's load average at the end |
|---|---|---|---|---|---|---|---|
| With 35 changes | 80,517 | 80,517 | 0 | 9.7 s | 22.5 s | 26.7 s | 182 |
| With none | 80,517 | 80,517 | 0 | 14.9 s | 23.9 s | 30.8 s | 293 |

The deadline was 90 s. The latencies are those of the crowded machine, and would hide a cost of a few seconds. In the run with changes no gateway answered 503, the scheduler
never changed, and no command took more than 0.51 s. Each stopped replica was gone within 0.84 s, and the scheduler heard its farewell.
