# `init --base-port 0` could give two clusters the same ports

**How it showed.** A hundred runs of `init` in a row gave only 92 different blocks of ports. An independent review estimated that this failed under one run of the tests in a hundred.

**Cause.** A process claims a block by listening on its first port, so the claim ended when `init` exited.

**Fix.** A block in which anything listens is not claimed. The tests that stop and start whole clusters claim a block themselves, for as long as they run (`deploy.FreeBlock`). A script's cluster is still unprotected while none of its nodes runs.

**Test.** `TestABlockThatAClusterUsesIsNotClaimedAgain` in `internal/node/deploy`.

**Cost.** None.
