# O131. On external storage, `store go-on` told no gateway

[The lease](../../lease.md) has since replaced this fix, and lists what took the place of its tests.

An independent tester found this bug.

**How it showed.** A go-on gave up a segment while one gateway was cut off from the database and the bucket. That gateway went on serving the outcome from its memory, and the ID got another.

**Cause.** The fix for [K4](K4-a-gateway-missed-a-go-on.md) was made only for the built-in stores.

**Fix.** The command refuses, before it changes anything, if a gateway neither answers nor refuses the connection, unless that is named in `--without`. When the database has gone on it tells every gateway, and exits 0 only once each has dropped what it had read.

**What is left.** It is K4's: a gateway that was named as switched off and is not, for as long as it reaches neither the database nor the bucket that went on. Its page shows why. If the command is killed after the database has gone on, run it again.

**Test.** `TestAGatewayThatIsToldOfAGoOnStartsAfresh` in `internal/storage/store/external`, and "the database of a half-finished move is lost" in `TestExternalStorage`.

**Cost.** The command must reach the gateways' own ports, or be given their names.
