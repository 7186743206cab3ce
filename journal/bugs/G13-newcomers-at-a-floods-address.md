# G13. A flood closed the new connections of honest callers at its address

**Who found it.** The author of the fix for [G1](fixed/G1-one-flood-made-requests-late.md).

**How it showed.** A tenant kept 3,000 new connections in progress, with one request on each. Another at the same address, as behind a balancer that hides addresses, had 149 of its 184 closed.

**Cause.** A gateway holds 2,560 connections that no tenant pays for, at 64 KiB each. It closed the rest at once. The flood connected again at once, so it took nearly every place that came free.

**Fix.** A new connection first waits in a lobby, as a bare socket, and those of one address are let in in order. One that was reset meanwhile is dropped, with no handshake.
A queue of handshakes gets what other callers leave unused of a round, within the strangers' half. Once a connection has shown a token, its tenant is charged for its opening. So a tenant's flood queues for that tenant's turns, and not ahead of others' handshakes.
In the same flood all 184 were answered, the median in 4 s and the slowest in 8.

**Fixes that failed.** The lobby alone served 96 of the 184 within their 10 s, and with the unused shares 143. The core was then full, and the flood's handshakes were still ahead of the newcomer's.
Letting the newest in first [served no more](../refusals.md#what-the-open-floods-have-in-common).

**What is left.** A newcomer waits behind all that came before it from its address, at a few hundred handshakes a second for each core. It is closed if the lobby's 8,192 places are taken.
A gateway can't cure that by itself. Before its handshake, an honest connection is the same as the flood's in its address and its bytes, so any rule serves both in the same proportion, and the flood chooses its own number.
It needs a balancer that passes on addresses, or that limits each. A connection that has shown a token is not affected, and our clients keep theirs.

**Test.** `TestANewcomerAtAFloodsOwnAddressWaitsAndIsServed`, the others of `edge/lobby_test.go`, and `TestHandshakesGetWhatOthersLeaveWithinTheStrangersHalf`. `make check-floods` has the flood.
`TestANewcomerBehindMoreThanTheLobbyHoldsIsServed` is marked as expected to fail.

**Cost.** The lobby takes up to 4 MiB of the heap, and the kernel's buffers of 8,192 sockets. Beside others' load, a tenant that connects for each call gets about a third as many calls as one that keeps its connections.
