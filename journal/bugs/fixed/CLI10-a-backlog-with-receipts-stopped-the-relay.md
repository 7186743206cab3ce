# CLI10. A backlog with receipts stopped the relay for good

**Found by** an independent test of 0.3.0's clients.

**How it showed.** 3,000 claims waited, and Kafka took 4 MB a second. Each relay wrote for 30 s, and exited 1 with nothing committed.

**Cause.** A batch was bounded by its count alone, and one transaction must write all of it.

**Fix.** A batch is bounded by the bytes of its results: 32 MiB at first, and up to 256 MiB while Kafka keeps up. The bound halves after a slow write, and a transaction that runs out of time begins a new session.

**Test.** `TestEachFaultIsLaidOnItsOwner/ABacklogIsWrittenInParts`. The old relay's first transaction had 66 MB.

**Cost.** The first batch has only 64 claims, since the size of a result is not yet known. With receipts a relay takes at most about 1,000 claims for each wait of the cluster.
