# One gateway that always said "pending" held a client for ever

**How it showed.** Every result existed, and a second gateway had them. `submit` asked the first 725 times in 90 s.

**Cause.** A call's path chose its gateway, and a wait repeated one path. Nothing bounded the wait.

**Fix.** Each wait that ends with no news is followed by one at the next gateway. "Pending" for a request that is known to have its outcome is put to the others at once. `submit` exits 3 once a request has had no outcome for `--wait-limit`, and keeps its acceptance. A lying gateway can still hold a request for the two minutes of a wait.

**Test.** `TestOneGatewayCannotRefuseForAll` in `client`, and `TestARunDoesNotWaitForEver` in `internal/tool/submit`.

**Cost.** `--wait-limit` is new. Its default is two hours, which is twice the time after which a request fails under the default deadline.
