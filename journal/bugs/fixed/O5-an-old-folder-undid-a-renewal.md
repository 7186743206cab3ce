# O5: an old copy of the folder undid a renewal of the certificates

**Who found it.** An independent tester.

**How it showed.** After `keys replace certificates`, replacing a token from an earlier copy of the folder exited 0, and put the gateways back on their old certificates.

**Cause.** A renewal was not a step in the keys' history, so the copy lacked nothing.

**Fix.** It is one. The gateways are told of it even if only other nodes are named, since it is they who are asked whether a folder is old.

**Test.** `TestACopyFromBeforeARenewalIsAnOldCopy` in `internal/node/deploy`.

**Cost.** Renewing one node's certificate exits 3 if a gateway is down. The operator's backup of the folder must be taken again after a renewal.
