# G12. A call that was one request was split into rows when it was sent again

**How it showed.** It was found beside G4. A version with no batch dimension takes a tensor of shape [2, 2] as one request, `a`. After a switch to a version that takes [1, 2], the same call became the new requests `a.0` and `a.1`. So it was scored again, with other bytes for an answer, or was told busy though its ID was known.

**Cause.** The gateway asked only whether the first row was known, before it chose the card by which to split the call.

**Fix.** It also looks up the call's own ID. If that was accepted with the same values, the call is that request.

An independent review broke that fix in two ways. The IDs were read before the catalog, so a first attempt and a switch could both fall between the two, and the call was again split or told busy. Now the IDs are read again unless the version has been active since before they were read.
And a later, unrelated request `a.0` made the call a 409. Now the first row counts before the call's own ID only if it has the call's values.

**Test.** `TestACallThatWasOneRequestIsNotSplitWhenItIsSentAgain`, `TestACallThatIsOvertakenByItselfAndASwitchIsNotScoredTwice` and `TestACallThatWasOneRequestIsNotMistakenForALaterRow`.

**Cost.** One more read of the stores for a new call of several rows, and three more just after a start or a switch.
