# AC14. A slow body outlasted its token

An independent test of access found this.

**How it showed.** `POST /v1/known` answered a token that was revoked between the call's head and its body.

**Cause.** Each handler had to check the token again, and this one did not.

**Fix.** The function that reads a body checks it. So does the one that sends each part of a long answer, which a slow reader could also keep open.

**Test.** `TestASlowBodyDoesNotOutlastItsToken`, in `internal/role/gateway`.

**Cost.** A job's results now break off if the gateway loses its lease. Clients go on from the next line.
