# CLI13. A webhook could not tell whose result it had

**Found by** an independent test of 0.3.0's clients.

**How it showed.** Records had no `id`. Each event had a derived ID, and no key, header or place.

**Cause.** Nothing of the record was passed to the webhook.

**Fix.** The signed body has a `record`, with the claim's place, key and headers.

**Test.** `TestOnPostgreSQL/Webhook`, in test/relay, which failed on the old relay.

**Cost.** The body grows by the key and the headers.
