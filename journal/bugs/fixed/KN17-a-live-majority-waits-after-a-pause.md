# KN17. A live majority waited after a long pause

**Found by** an independent test of what the project's own pages admitted.

**How it showed.** Store C was paused for 40 s. B was then lost, and C woke. A and C ran with all their data, and accepted nothing.

**Cause.** After 30 s, A and B had made a pact to shut C out, and only B could release A from it.

**Fix.** [A promise lapses](../../pacts.md#promises-that-lapse) 30 s after its holder last renewed it. The holder has given it up by then.

**Test.** `TestAStoreThatWakesGoesOnWithTheLastOfAPact`, on three stores and on five. `TestAGuarantorVouchesForNoPromiseThatHasLapsed` loses a result if the holder keeps it.
`TestAStoreThatLagsCatchesUpWhileAnotherIsDown` no longer avoids a pact.

**Cost.** Work stops for 30 s in this scene. While a zone is silent, a store that crashes must be back within 25 s, or work waits for the zone. Pacts now need clocks that run at about the right rate, as leases do.

**What is left.** A promise to a store of 0.2.0 never lapses. Nor does one about a store whose host refuses calls, which is taken to have stopped.
