# S62: `store go-on` refused beside a gateway that was restarting

[The lease](../../lease.md) has since replaced this fix, and lists what took the place of its tests.

**Who found it.** An independent review.

**How it showed.** The command asked each gateway once which incarnation it had met. One that was closing its port made it refuse, with nothing changed.

**Fix.** It asks again for five seconds.

**Test.** `TestGoingOnWaitsForAGatewayThatIsRestarting` in `internal/storage/store/builtin/server`.

**Cost.** A refusal for a gateway that is really away takes five seconds longer.
