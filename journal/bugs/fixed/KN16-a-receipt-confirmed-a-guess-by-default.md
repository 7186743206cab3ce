# KN16. By default, a receipt confirmed a guess of its claim

The project had admitted this, and a review of the known issues listed it.

**How it showed.** A bare `PUT`, an `infer`, a job's line sent with `curl`, and `prove` had no salt. Whoever held the receipt could try claims against its input commitment, with `verify --request`.

**Cause.** Only the clients added salts.

**Fix.** `prove` salts from the user's salt key, as `submit` does. A gateway salts any request that has none, from a key that it derives from the tenant's own. [The design](../../gateway-salts.md) has the options.

**Tests.** Those in `internal/role/gateway/salt_test.go`, `TestAnUpgradeWithOneStopUnderLoadLosesNothing` in `test/upgrade`, and `prove.txtar`.

**The rest.** A gateway of 0.2.0 that came back after salts had begun called a salted request's repeat a conflict. Since [the upgrade has a stop](../../one-stop.md), no such gateway can reach the storage, and every gateway salts from its start. `TestANodeOfAnEarlierReleaseIsRefusedWithTheRemedy` shows the refusal.

**Cost.** A program that sends no salt, and checks its receipts against its requests, must now take the salt from the answer, or give `verify` the salt key. At first `verify` tried the user's own key unasked, so a file that passed for its tenant could fail for the regulator. No fix can spare it that: if the request alone is enough for the check, so is a guess.
A bare request is hashed three times in place of two.
