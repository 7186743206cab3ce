# P11. A late refund freed another request's place in a tenant's rate

**Who found it.** An independent check of dfa11fa.

**How it showed.** The stores stood still for 1.3 s while a tenant with a rate of 20 sent known IDs again. It then had 39 new requests accepted within one second.

**Cause.** A request that proves not to be new gives back its place. The refund dropped the newest place, whoever had taken it, even if its own had expired.

**Fix.** Each place has the ticket of the call that took it, and a refund drops only those of its own ticket.

**Test.** `TestARefundFreesNoSlotOfAnotherRequest`.

**Cost.** The gateways' call `/gateway/rate` has one more field. A place that one gateway counted is not refunded if another has become the scheduler meanwhile, and expires within the second.
