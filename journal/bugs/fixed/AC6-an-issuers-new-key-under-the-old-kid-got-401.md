# AC6. An issuer's new key under the old `kid` got 401

An independent test of access found this.

**How it showed.** An issuer replaced its only key, and kept the `kid`. Its new tokens got 401 for up to five minutes.

**Cause.** Only an unknown `kid` caused a fetch.

**Fix.** A key is found only if it has signed the token. So a failed signature causes a fetch, at most once a second, and keys that share a `kid` are each tried.

**Test.** `TestANewKeyUnderTheOldIDIsTakenAtOnce`, in `internal/role/gateway/issuers`.

**Cost.** A forged token costs a second check, waits for the fetch, and gets 503 while the issuer is down.
