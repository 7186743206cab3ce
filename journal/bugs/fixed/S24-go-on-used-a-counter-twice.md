# `store go-on` used a counter twice, and a gateway that it had told served an undone outcome

**Who found it.** An independent review of the fix of K4.

**How it showed.** The operator's folder had no record of the last go-on, and the stores that took part were empty or from before it. The command began a second incarnation with the same counter, and told the gateway. The gateway then met the store that was left out, took its incarnation for a new one, and after its restart served an outcome that was undone.

**Cause.** The new counter exceeded only those of the operator's folder and of the stores that took part. And a running gateway followed any one store into another incarnation, unless that had a lower counter.

**Fix.** There are three parts.

1. A gateway never leaves its incarnation on one store's word. It names that incarnation in every call, as it had done only until its first answer. A store of another answers only if a majority confirm its own there and then, or all the stores if its counter is no higher. The stores that a go-on leaves out are a minority, so they are not believed, whatever their counter. This needs no clock.
2. The command asks each gateway for the highest counter that it has met, and exceeds that too.
3. Its counter also exceeds the time in seconds since 1970. A store that was left out then finds its own incarnation older when it returns, and rejoins, even if nobody else remembers that incarnation. If the operator's clock has gone back as well, the stores stop when they meet, and wait for an operator, as they did before.

**Fixes that failed.** The second part alone left the case in which no gateway had met the forgotten incarnation either.

**Test.** `TestGoingOnUsesNoCounterThatAGatewayHasMet`, `TestGoingOnUsesNoCounterThatOnlyAStoreThatIsLeftOutHasMet` and `TestARunningGatewayLeavesItsIncarnationForNoLoneStore` in `internal/storage/store/builtin/server`.

**Cost.** Every call to a store has one more header. After a go-on, the counter has ten digits, in `status` and in the log's origin. A gateway that was not told of a new incarnation starts afresh only once it reaches a store that reaches a majority. Gateways answer a new call.
