# KN17. A live majority waits after a long pause

**Found by** an independent test of what the project's own pages admitted. It is still open.

**How it showed.** Store C was paused for 40 s. B was then lost, and C woke. A and C ran with all their data, and accepted nothing.

**Cause.** After 30 s, A and B had made [a pact](../pacts.md) to shut C out, and only B can release A from it.

**Why it stays.** Suppose that A and C went on without B, which may only be cut off. They confirm a request. C falls silent again, A returns with an empty disk, and B reaches A.
B has now seen just what it would if A had only restarted, and promise 6 has it go on then. That would lose the request, with one disk lost. So one of the two cases must wait.

| Option | Outcome |
|---|---|
| Take a refused connection to B as its release | A firewall that rejects calls gives the story above |
| Let B's guarantee expire | A's restart must then fit in that time, and safety rests on B's clock |
| Make no pact for a store that is only silent | This case would go on. But a lost zone is usually silent, so any crash would then stop work until it is back |

`status` names the way out: start B, or an empty store in its place.

**Test.** `TestAStoreThatWakesGoesOnWithTheLastOfAPact` is expected to fail. `TestAPromiseHoldsWhileItsGuarantorIsCutOff` is the story above, and the model loses an entry if a store leaves a pact unasked.
