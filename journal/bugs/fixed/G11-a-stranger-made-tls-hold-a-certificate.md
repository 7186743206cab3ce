# G11. A stranger could make TLS hold a long certificate at the public port

**How it showed.** It was found while looking for the relatives of G9. A stranger's connection is charged 64 KiB, but Go's TLS gathers up to 256 KiB of a certificate, in the handshake or after it, before it sees that it had asked for none. The 2,560 strangers that a gateway allows would hold over a gigabyte, by G9's figures. That was not run.

**Cause.** Nothing bounded what TLS reads before it yields any text.

**Fix.** Each read of text may take at most 32 KiB from the socket. That is enough for a handshake and the longest record.

**Test.** `TestAStrangerCannotMakeTLSHoldALongMessage`.

**Cost.** None.
