# AS2. Routes that need no token ignored their parameters

A review of the fixes found this.

**How it showed.** `/v2/health/ready?model=fraud` and `/verify?model=…` answered as if they had read the parameter.

**Cause.** The query was checked together with the token.

**Fix.** Every route checks it.

**Test.** `TestEveryCallRefusesAParameterThatItWouldIgnore`, in `internal/gateway`, which now leaves no route out.

**Cost.** A probe or a link that adds a parameter of its own gets 400.
