# ACC6. A tenant was billed for another's refused uploads

**Found by** an independent test of 0.3.0's API.

**How it showed.** One tenant's job was refused five times. Another tenant's next request was billed 7.8 core-seconds, against 1. A second download of a job's receipts did the same.

**Cause.** All of the gateways' time went into one pool, and the next batch took it.

**Fix.** A gateway shares its time among its calls, by the bytes that each has moved. A refusal's share is billed to nobody. Serving is billed only as far as recent results have paid for it in advance. A sealer leaves out its imports.

We first dropped serving from the pool altogether, and billed it by the fixed price alone. The bills were then 109% of the time spent on this processor, and would have depended on its kind.

**Tests.** `TestTheBillOnTheBuiltInStores` and its twin on PostgreSQL failed before, at their new step. `TestTheNextTenantDoesNotPayForServingAJob` now downloads five times.

**Cost.** Two atomic additions for each read and write of a call.

**What is left.** The built-in stores' time is still pooled whole. In one run a quarter of the refusals' cost reached the next tenant that way.
