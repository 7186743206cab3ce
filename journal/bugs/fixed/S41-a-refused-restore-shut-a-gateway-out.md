# A restore that refused left a gateway unable to serve while one store was down

[The lease](../../lease.md) has since replaced this fix, and lists what took the place of its tests.

**Who found it.** An independent review of the fix of K4.

**How it showed.** `restore` told one gateway, and then refused because another was silent. The first then answered 503 to everything for as long as any one store was down, even with a quorum.

**Cause.** A gateway that has been told keeps only its incarnation's counter. No new incarnation followed, and one whose counter is no higher needed every store to confirm it.

**Fix.** For such a gateway, a majority is enough to confirm the incarnation of that same counter.

**Test.** `TestARestoreThatComesToNothingLeavesAGatewayAbleToRead` in `internal/storage/store/builtin/server`.

**Cost.** A gateway that was told must still hear from a majority once, before it reads from a lone store again. If a majority are put back to disks from before a restore, a gateway that has not yet met the new incarnation believes them.
