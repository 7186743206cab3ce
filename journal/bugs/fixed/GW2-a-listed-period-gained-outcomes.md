# GW2. A period that was listed whole gained outcomes later

**Found by** an independent test of the gateway.

**How it showed.** The bucket refused writes across the end of a period. Ten seconds later the period's listing said that it had no more. When the bucket came back, a result was stored with a date inside that period, so an export or an audit by periods missed it.

**Cause.** A segment was dated once, and the store kept trying with that date. The listing had no way to say that a period might still grow.

**Fix.** A segment that has been held up for 5 s is dated again once the storage answers. On slow storage the limit is three times what the last segment took.
That can't cover a commit that is already on its way, so a page also has `closed`, which is true once the log has reached the period's end.

Refusing to list an open period would have failed every program that asks up to the present, and every idle cluster. An idle cluster's last period stays open until its next segment.

**Test.** `TestAnOutcomeIsDatedAfterTheOutageThatHeldItUp`, in packages `vault` and `external`, and `TestListingAndUsage`.

**Cost.** Such a segment is encrypted and written twice. A listing with `to` also reads the log's last heading.
