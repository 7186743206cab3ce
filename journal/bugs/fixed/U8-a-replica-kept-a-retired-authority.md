# A running replica never took up the authorities in its folder

**How it showed.** A replica that had enrolled between a replacement and its retirement admitted a stolen certificate for up to an hour. Once an authority had expired and been replaced, no running replica could enrol again, even with the new file.

**Cause.** A replica read only the token from its file, and learned of the authorities only when it enrolled.

**Fix.** A replica follows its file, and keeps its certificate as it does so. Every node that trusts two authorities asks a gateway every two seconds whether one has been retired. Enrolling more often would have served only replicas, and only while their token was good.

**Test.** `TestANodeThatWasNotToldLearnsOfARetiredAuthority` and `TestAReplicaTakesUpTheAuthoritiesInItsFile` in `internal/node/rpc`.

**Cost.** Between the two steps of replacing the authority, each node makes one more handshake every two seconds.
