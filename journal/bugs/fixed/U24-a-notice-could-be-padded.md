# A signed notice could be padded to any length

**How it showed.** An independent review added a megabyte of line ends to the signature of a retirement and of a replacement, and both were still taken. A node keeps the first form of a notice that it hears, and passes that on. So a thief with a store's folder could have made a true notice too long for the calls that carry it. The review did not try that on a cluster.

**Cause.** Go's base64 decoder skips line ends.

**Fix.** A signature counts only in the spelling that the signer gave it.

**Test.** `TestANoticeCountsOnlyAsItWasSigned` in `internal/node/pki`, which also tries another cluster's notices, and signatures that are moved to another key, store, address or generation.

**Cost.** None.
