# KNO3. One ID took two different calls of `infer`

**Found by** a review of what 0.3.0's own pages admit. The API's reference said that the two conflict "unless both are sent at once".

**How it showed.** A call of one row and a call of two had the same ID, and were sent together. Both got 200 for about half of the IDs, and again when they were resent.

**Cause.** One row is recorded as `ID`, and several as `ID.0`, `ID.1` and so on. Each call read the other's IDs first, and then committed its own. Both reads could come before both commits.

**Fix.** A request may name a rival, `store.Request.Unless`, and the commit records it only if the rival is absent. Several rows name `ID`. One row names the first of `ID.0` and `ID.1` that it saw absent, since a PUT may have taken just one of them.
When the stores refuse, the gateway reads again and answers 409. Nothing new is stored, so there is nothing to expire, back up or restore. A record that claimed the call's ID would have needed all three.

That also closes a way that needed no race: a PUT of `ID.0`, then one row as `ID`, then two rows whose first matches the PUT.

**Tests.** `TestOneIDTakesOneOfTwoCallsThatRace`, and the conformance suite's "only one rival is accepted" on both kinds of storage. Each failed with the check taken out.

**Cost.** The commit of an `infer` with its own ID looks up one more key.
