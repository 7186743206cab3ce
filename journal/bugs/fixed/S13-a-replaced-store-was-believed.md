# A replaced store's certificate was still trusted as a server's

**How it showed.** A store was replaced, and every node was told. A process with the old key answered at its address. A gateway sent it a claim, and reported the request as durably accepted on its word.

**Cause.** A store's generation was checked only when it called, and not when it was called.

**Fix.** A node checks each peer that it dials against the stores as it then knows them. It also keeps a list of those connections, and closes any whose peer has since been replaced, or has had its authority retired (`rpc/dial.go`). A check in the handshake alone would have left Raft's streams open to the old machine.

**Test.** `TestAReplacedStoreIsNotCalled` and `TestACallToANodeEndsWhenItsAuthorityIsRetired` in `internal/node/rpc`.

**Cost.** None.
