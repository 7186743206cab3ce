# WA3. A header made a repeat a conflict

An independent test of the fixes to access found this. No release had it.

**How it showed.** A bare request was accepted. The same bytes with `Sliceproof-Tenant` got 409, as from `submit --no-salt`.

**Cause.** The header turned off the comparison with the salted form too.

**Fix.** It decides only what a new request gets. The client takes an added salt from the answer.

**Test.** `TestARequestWithNoSaltConfirmsNoGuess`, in `internal/role/gateway`.

**Cost.** Our clients still need the gateways' salt key to send a job again that `curl` sent first. So did `submit`, to check such a receipt in a later run, until YL1.
