# AC7. A call that was held up undid a later restriction

An independent test of access found this.

**How it showed.** A proxy answered 504, and delivered the call after later commands. A tenant came back onto a private list, a limit was lifted, and a retired version returned.

**Cause.** The gateway read the state that a change follows when the call arrived.

**Fix.** The client first gets a revision of the model or the account, and sends it with every attempt. The gateway refuses the call if that has changed. A publication also builds on what it found before its upload. [restrictions.md](../../restrictions.md) has the options.

A call with no revision may only add or restrict. One that would give anything back gets 400, with a revision to send. To require one of every call would have stopped each script that only publishes or adds a tenant, and might have held up a revocation.

**Test.** `TestACallThatWasHeldUpUndoesNoLaterChange`, in `internal/role/gateway`, with repeated and abandoned calls, each with and without its revision.

**Cost.** One more round trip for each command. The commands of 0.2.0 can no longer loosen anything. A gateway of 0.2.0 checks nothing, and a late call with no revision can still take access away.
