# ZA1. A silent issuer shut out the others

An independent test of access and audits found it.

**How it showed.** One tenant's issuer stopped answering, while its 400 workers went on calling. Of 20 calls with the JWTs of sound issuers, whose keys the gateway had yet to fetch, 15 got 503.

**Cause.** All issuers shared 256 places for calls that wait for keys, and a call with no place starts no fetch.

**Fix.** Each issuer has 256 places of its own.

**Cost.** That many calls may now wait, for up to 5 s, for each issuer. Only the admin can add one.

**Test.** `TestASilentIssuerShutsOutNoOther`.
