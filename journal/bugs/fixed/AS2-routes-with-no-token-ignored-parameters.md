# AS2. Routes that need no token ignored their parameters

A review of the fixes found this.

**How it showed.** `/v2/health/ready?model=fraud` answered as if it had read the parameter.

**Cause.** The query was checked together with the token.

**Fix.** Every route checks it, but for the pages: mail and chat programs add parameters to links.

**Test.** `TestEveryCallRefusesAParameterThatItWouldIgnore`, in `internal/role/gateway`, which now leaves only those out.

**Cost.** A probe that adds a parameter of its own gets 400.
