# The relay

**The problem.** A tenant whose claims are in Kafka had to write its own bridge. A trial of one, in Java, had no failover, checked neither the request nor the log, and did 190 claims a second.

| Choice | Why | What lost |
|---|---|---|
| A batch at a time: read, score, and write in one transaction | The library's own session then handles rebalances and fencing, and a result comes once | A sliding window would halve the wait. It needs offsets inside a transaction that are not the last ones read, so we would have to speak Kafka's protocol for that ourselves. It was not built |
| The transaction begins after the scoring | A slow claim can't time it out | |
| A record with no ID gets one from its place, its bytes and its model's name | Its key is often a customer's, and not unique. A topic that is made anew has the same places | |
| The user names the group | With a default of the tenant and the topic, two models' relays shared the partitions, and each silently missed the other's claims | A default with the model or the destination. Renaming either would read the topic again |
| The salt key must exist | A container would make another at each start. Its replayed claims would be conflicts, or be scored again | Making one, as `submit` does |
| Only 422 makes a webhook's refusal a dead letter | Many receivers answer a wrong secret with 400, and every claim would go there | |
| No receipts by default | They would be 250 MB a second at the aim of 1,000 claims | |

**Measured.** `go test ./test/relay -run Rate -rate 1000 -v` ran Kafka 4.1.2, the relay and a whole cluster on three crowded cores of a Zen 5, with a tiny model at the default target. It kept up for its 30 s.
The median was 5.9 s and p99 8.0 s, and the relay took 0.42 core-ms for each result.

Only SCRAM-SHA-512 of the three logins has run against a broker, and only with one broker. The relay has no metrics: watch the group's lag.
