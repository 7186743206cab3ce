# AC7. A call that was held up undid a later restriction

An independent test of access found this.

**How it showed.** A proxy answered 504, and delivered the call after later commands. A tenant came back onto a private list, a limit was lifted, and a retired version returned.

**Cause.** The gateway read the state that a change follows when the call arrived.

**Fix.** The client first gets a revision of the model or the account, and sends it with every attempt. The gateway refuses the call if that has changed. A publication also builds on what it found before its upload. [restrictions.md](../restrictions.md) has the options.

**Test.** `TestACallThatWasHeldUpUndoesNoLaterChange`, in `internal/gateway`, with repeated and abandoned calls.

**Cost.** One more round trip for each command. A plain HTTP call without a revision, or a gateway of 0.2.0, is not covered.
