# Tenants: a rate over all gateways, and a revocation that was never saved

## The rate

| Option | Why, or why not |
|---|---|
| Each gateway allows an equal share | A tenant that uses one gateway of two would get half of its rate. It is used only while the scheduler can't be reached |
| Shares in the scheduler's grants | They are a fifth of a second old, so a burst at one gateway would be refused under the rate. Not built |
| The stores count as they accept | Both stores would need it, and the built-in one may read no clock when it applies a command. Not built |
| **The scheduler's gateway counts, and the others ask it for each request** | Built. It costs a call between gateways, and only for tenants that have a rate |

The count is a sliding window, since a token bucket lets twice the rate through in its first second. The limits are kept with the tokens, which
every gateway already follows.

## Floods

`make check-floods` runs these. One gateway of 4 cores is also the scheduler, with three provers of 2 cores and a deadline of 90 s. A polite tenant sends five
requests a second. Each was run once, on a machine that other work kept at a load average of over 100.

| Another tenant | The polite tenant's requests | Refused or late | The slowest |
|---|---|---|---|
| keeps 2,600 reads in flight for 40 s | 190 | 0 | 19.4 s |
| sends lone requests to 24 models for 60 s | 300 | 0 | 19.7 s |

Both passed the first time, with no new mechanism. The deadline held and the target of 5 s did not; we can't say how much of that was the machine.

## A revocation that was never saved

A gateway keeps the tokens in a file, to serve outcomes while the stores have no quorum. If it could not write the file and then restarted in such an outage,
a revoked token worked again. So it did if the data folder was lost.

To answer no tenant until the stores have spoken would need no file, but a restarted gateway could then serve no outcome in an outage. So that is now the rule only when there is no
file, and a gateway that can't write the file removes it, which a full disk allows. Until one of the two has happened, the revoked token gets 503 and not 401.

Our first version put a change into force and then saved it. A new token then worked a moment before the one that it replaced got its 401, and a test failed by chance. It now saves first.
