# Salts for requests that have none

A receipt of a request with no salt confirmed a guess of its claim ([KN16](bugs/fixed/KN16-a-receipt-confirmed-a-guess-by-default.md)). That was the default for `curl` and for every client of the Open Inference Protocol.
A fix had to keep four things: a request that is sent again gets the same bytes, its sender can check that the receipt is for its input, old receipts verify, and upgrades roll.

| Option | Why not |
|---|---|
| Refuse a request with no salt | It stops every sender that only wants scores, and `tritonclient` would need more than a token |
| Draw a salt at random, and store it | Headers and segments have no room for it, so 0.2.0 could not carry it. It would also expire with the outcome, while the receipt is kept for ten years |
| Salt the input commitment, and keep the bare fingerprint | Gateways of 0.2.0 would know a repeat. But an inclusion file has the fingerprint, and would confirm the guess |
| **Derive it from the tenant's key and the ID** | Chosen. Nothing new is stored, and no format changes |

The tenant's key already hashes its IDs, so it outlasts new master keys, restores and moves, and ends with an erasure. The gateways derive a salt key from it, and use that exactly as a client uses its own.
We first meant to add a call for each ID's salt. A job would have needed 100,000 of those, and `sliceproof salt` could not have used them. One call for the key serves all.

A request with no salt matches a known ID with either fingerprint. So what 0.2.0 accepted may be sent again, and the answer then names no salt.

A gateway of 0.2.0 would call a salted request's repeat a conflict. So salts begin once every other gateway has named a later release, or been silent for 45 s, and a marker in the stores keeps that through restarts. A new cluster has the marker from the start.
At first each gateway went by what it had heard itself, which was wrong in both directions ([WA4](bugs/fixed/WA4-no-salts-after-an-old-gateway-had-stopped.md), [WA5](bugs/fixed/WA5-a-paused-old-gateway-called-a-repeat-a-conflict.md)). To wait for a silent gateway without end would let one dead host keep the leak open.
If one of 0.2.0 comes back later still, it answers 409 to the repeat of a salted request. No ID gets a second outcome.

Our clients compute the input commitment themselves, and with `--no-salt` would reject an added salt. They send `Sliceproof-Salt: none`, and nothing else turns the gateways' salt off.
At first a gateway took any call for theirs that had `Sliceproof-Tenant`, or Go's `User-Agent` and no `Accept-Encoding` ([WA2](bugs/fixed/WA2-an-unsalted-client-rejected-its-results.md)). That kept 0.2.0's clients working, but left other programs' requests bare, though they had not asked for that.

So an unsalted client of 0.2.0 now stops with "the gateway recorded another input than was sent". We ran its `submit --no-salt` against this release, with lone requests and with a job, and both exited 1.
Nothing was lost: the same program got all the results of both with the gateways' salt key in place of `--no-salt`, in a new folder.

The operator can derive these salts, and so can still confirm a guess. A sender that minds gives its own.
