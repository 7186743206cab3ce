# `store go-on` used a counter twice, and a gateway that it had told served an undone outcome

**How it showed.** The operator's folder had no record of the last go-on, and the stores that took part were empty or from before it. The command began a second incarnation with the same counter, and told the gateway. The gateway then met the store that was left out, took its incarnation for a new one, and after its restart served an outcome that was undone.

**Cause.** The new counter exceeded only those of the operator's folder and of the stores that took part.

**Fix.** The command asks each gateway for the highest counter that it has met, and exceeds that too. If no gateway that answers has met it either, nothing that the command can reach knows of that incarnation, so switch off the stores that you name. That part is still open: a gateway serves the undone outcome if such a store keeps running.

**Test.** `TestGoingOnUsesNoCounterThatAGatewayHasMet` in `internal/store/builtin/server`. `TestGoingOnUsesNoCounterThatOnlyAStoreThatIsLeftOutHasMet` is expected to fail.

**Cost.** Gateways answer a new call, which takes the place of the command's ping.
