# RC3. A switch got 200, and switched nobody

An independent check of the clients' record found this. It is the same bug as [AC12](AC12-a-promotion-with-its-canarys-nonce-was-not-made.md).

**How it showed.** A script used a release's name as the nonce of a canary and of its promotion. The second call got 200, and the other tenants kept the old version.

**Cause.** A repeat was told by the name, the version and the nonce alone. A wider canary, another target latency, and going forward after a rollback were taken for repeats too.

**Fix.** The gateway gives the stores the whole body as the nonce, with `after`. So a call is a repeat only if it asks for all the same.

**Test.** `TestSwitchesThatShareANonceAreEachMade`, in `internal/role/gateway`.

**Cost.** During an upgrade, a repeat that goes to a gateway of the other release gets 409. Our clients then read the number again.
