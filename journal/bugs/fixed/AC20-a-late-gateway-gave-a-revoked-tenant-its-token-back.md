# AC20. A late gateway gave a revoked tenant its token back

An independent test of access found this.

**How it showed.** A restore lost a token. `tenant revoke` exited 0 before the gateways had started, and they then put the token back.

**Cause.** A revocation listed only the hashes that the stores knew.

**Fix.** It also leaves a note of whom it was for. A node that remembers a token which the stores lack revokes it on meeting a note that is new to it. What a node gives back now goes in parts, so there is no bound of 1 MiB. [restrictions.md](../../restrictions.md) has the options.

**Test.** `TestARevocationCoversATokenThatOnlyAStoppedNodeRemembers`, in `test/storage`.

**Cost.** About 50 bytes for each revocation. A node of 0.2.0 ignores the notes.
