# A stranger could make a node hold 1.4 GiB at the port for nodes

**How it showed.** An independent review opened 2,500 connections to a store, sent all but the end of a certificate of 255 KiB on each, and waited. The store went from 41 to 1,478 MiB, and a gateway from 397 to 1,893.

**Cause.** The listener bounded the number of strangers, and not their bytes. Go's TLS takes a certificate of up to 256 KiB, and holds about twice that while it arrives.

**Fix.** A node reads at most 16 KiB from a connection until its caller has shown a certificate (`rpc/listener.go`). The bound stays on a connection that only enrols.

**Test.** `TestANodeReadsLittleFromAStranger` in `internal/node/rpc`. The flood of the review was run again, changed only to let its nodes share three processors: the store went from 40 to 93 MiB, and the gateway from 388 to 446.

**Cost.** None. The longest honest handshake, with an issuer and three cross-certificates, takes about 5 KiB.
