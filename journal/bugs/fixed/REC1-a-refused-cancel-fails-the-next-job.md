# REC1. A call that was refused could take effect later

**Found by** two independent tests of 0.3.0: one that held clients' records to the promises, and one of the stores (STO2). Release 0.2.1 has it too.

**How it showed.** One store was paused or cut off for a second. A tenant cancelled a job that did not exist, got 404, and then sent a job of that name. Thousands of its lines failed as `cancelled`.
Likewise `model retire` got 409 `version_in_use`, and the version lost its weights once its jobs had ended.

**Cause.** The stores' client asks a second store when the first is silent, and a tenant's client does the same with gateways. The first copy is still on its way when the second has been refused.
That is harmless only if the reason for the refusal can never pass.

**Fix.** Each write names what its sender saw, or has its refusal recorded. [The decision](../../a-refusal-is-final.md) goes through every kind. Four needed a change, and a fifth across gateways:

- A cancellation names the time at which its job was accepted. The gateway reads the job first, and answers 404 with no write. The Go client, and so `job cancel` and Python, reads it too and sends `accepted`.
- A retirement has a nonce, made from the call's `revision`, under which the ledger records a refusal. The gateway no longer refuses an active or unpublished version by itself.
- A job that is refused for want of room marks its upload in the same commit. One whose name is taken drops its upload before it answers. Both had relied on a later `DropUpload`, which may fail.
- A request names the last expiry that its gateway has heard of. A copy of one that got 409 could otherwise take the ID once that had expired.

**Tests.** The conformance suite's "a refusal is final" sends a copy of fifteen refused writes after each of eight steps, on both kinds of storage. "open jobs are bounded" has the job that got 429.
`TestALateCopyOfAConflictTakesNoExpiredID` has the expiry, and `TestALateCopyOfACancellationSparesTheNextJob` and `TestALateCopyOfARefusedRetirementRetiresNothing` have a client that moves its call.
Each failed with its check taken out.

**Cost.** A cancellation takes two more reads. Each gateway sends one group of requests twice after an expiry, and after its own start if anything has ever expired. A refused retirement leaves a record of under 100 bytes for good.
