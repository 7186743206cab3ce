# KN16. By default, a receipt confirmed a guess of its claim

The project had admitted this, and a review of the known issues listed it.

**How it showed.** A bare `PUT`, an `infer`, a job's line sent with `curl`, and `prove` had no salt. Whoever held the receipt could try claims against its input commitment, with `verify --request`.

**Cause.** Only the clients added salts.

**Fix.** `prove` salts from the user's salt key, as `submit` does. A gateway salts any request that has none, from a key that it derives from the tenant's own. [The design](../gateway-salts.md) has the options.

**Tests.** Those in `internal/role/gateway/salt_test.go`, `TestAnUpgradeFromTheOldestReleaseRollsUnderLoad` in `test/upgrade`, and `prove.txtar`.

**What is left.** A gateway of 0.2.0 that comes back after salts have begun calls a salted request's repeat a conflict. That program can't be changed, and to wait for it without end would keep the leak open. `TestAnOldGatewayThatReturnsLateKnowsASaltedRequest` is expected to fail.

**Cost.** A program that sends no salt, and checks its receipts against its requests, must now take the salt from the answer, or give `verify` the salt key. At first `verify` tried the user's own key unasked, so a file that passed for its tenant could fail for the regulator. No fix can spare it that: if the request alone is enough for the check, so is a guess.
A bare request is hashed three times in place of two. Each gateway asks the others for their releases every 2 s.
