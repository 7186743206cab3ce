# FS3. One lost file made the network unready

An independent test of the fixes to the stores found it. Release 0.2.0 has it too.

**How it showed.** Every built-in store had lost a file of an inactive version. Requests were scored, but `/v2/health/ready` answered 503, and `status` named only a hash.

**Cause.** The stores were ready only if one held every file that the state lists.

**Fix.** It is enough that one lacks only what no store has, unless that is an active version's. `status` names the version.

**Test.** `TestTheStoresAreReadyWithoutAnInactiveVersionsFile`.

**Cost.** None. While a store is away nothing counts as lost, so they are then not ready.
