# U31. A `model activate` that was refused took effect later

**How it showed.** An independent tester paused one store, and activated a version that was not yet published. That was refused with a 404. The version was then published, and another was activated. When the store resumed, the refused switch was made.

**Cause.** The first attempt had waited in the paused store's socket, and another store had refused the second. A refusal did not spend the switch's nonce, on either kind of storage.

**Fix.** The stores record the refusal under the nonce, and refuse every later attempt with it.

**Test.** "a refused switch stays refused" in the conformance tests, which run on both kinds of storage.

**Cost.** Each refused switch leaves a small record. A caller that sets its own nonce needs a new one after a 404.
