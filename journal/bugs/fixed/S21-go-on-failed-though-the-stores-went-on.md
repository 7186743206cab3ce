# `store go-on` said that the stores had not gone on, when they had

**How it showed.** All the stores took part, and the state held 40 MiB. The command exited 1 with "the stores have not gone on", while they completed its round by themselves. Every later run exited 1 too, since there was a quorum.

**Cause.** The fix for S6 has the stores take up a round that has begun an incarnation. They can't see that the command is still making its calls, and their round voids its nonces.

**Fix.** If every store takes part, and the incarnation has begun, the command waits for the quorum whoever brings it about. Any other failure from that point on exits 3, and says to run the command again.

**Test.** `TestAGoOnThatTheStoresCompleteSucceeds` in `internal/storage/store/builtin/server`.

**Cost.** If such a round can't be completed, the command says so only after five minutes.
