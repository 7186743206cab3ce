# RC1. A scheduler that could not call the sealers kept its office

An independent check of clients' records dropped the elected scheduler's calls to the sealers, and let theirs pass. Nothing got a result, though two healthy schedulers stood by, and accepted requests failed at forty deadlines.

**Cause.** A sealer counted, in the election and in admission, once its offer had arrived. But a seal is a call in the other direction.

**Fix.** Each scheduler answers an offer by reading the sealer's clock, a call that 0.2.0 has too, and counts the sealer only if that works. A rule of "no result lately" was rejected: one bad batch would depose each scheduler in turn. If no scheduler can call a sealer, the answer is busy and [nothing ages](../../aging.md).

**Test.** `TestASchedulerThatCannotCallTheSealerGivesWay`.

**Cost.** One small call a second from each scheduler to each sealer. A link that passes small calls and drops large ones is still not noticed.
