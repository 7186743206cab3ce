# `status` said ready of nodes whose certificates had expired

**How it showed.** An independent review let certificates expire. While the nodes kept their connections, `status` said ready and warned of nothing. The cluster would have stopped at its first lost connection, and an expired certificate in a thief's hands worked for as long as its connection did.

**Cause.** A certificate's dates were checked only in the handshake.

**Fix.** Each end closes a connection when the other's certificate expires. A node that has a new certificate is then called again. One that has none is unreachable, and `status` shows that, with the reason. The timer runs on the monotonic clock, so a jump of the date closes nothing.

**Test.** `TestNoConnectionOutlastsItsCertificates` in `internal/node/rpc`.

**Cost.** A cluster whose certificates were never renewed stops when they expire, and not at some later moment.
