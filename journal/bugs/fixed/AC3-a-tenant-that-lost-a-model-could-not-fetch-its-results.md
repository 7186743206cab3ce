# AC3. A tenant that lost a model could not fetch its results

An independent test of access found this.

**How it showed.** A finished job's model was kept to other tenants. `fetch` then raised the alarm for a cheating operator.

**Cause.** The client needs the version's card, and the gateway judged that call by today's limits.

**Fix.** The client names its request or job, and the gateway gives the card if that has the version. Taking the card from a whole receipt would not serve a request that is open or has failed.

**Test.** `TestATenantKeepsTheCardOfItsOwnResults`, in `internal/role/gateway`.

**Cost.** None.
