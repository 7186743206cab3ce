# G8. A stranger could take all of a gateway's memory, for good

**How it showed.** With no token and one connection at a time, an independent review took a gateway to 3,018 MiB in 25 s. Each connection left about a thousand goroutines behind.

**Cause.** The gate counted a HEADERS frame as a new stream only if its number was the highest yet. net/http forgets the number of a malformed frame, and the gate did not. After one such frame on the last possible stream, net/http served streams that the gate never counted, and their handlers blocked for ever on a token that was not there.

**Fix.** The gate counts every HEADERS frame. So every handler has a token, whatever net/http makes of the numbers.

**Test.** `TestAStrangerCanHoldOnlyAFewStreams`, in its case of a malformed head.

**Cost.** A request's trailers use up one of a connection's four unpaid streams for good, so the connection is closed after four such requests. The API has no use for trailers.
