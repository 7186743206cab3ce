# AC8: a period's audit was silent about a restore

An independent test of access and audits found it.

**How it showed.** A restore undid three of a period's four results, and the period's audit named no restore.

**Cause.** The audit saw a new incarnation only in the segments that it read, and the first of those lay after the period.

**Fix.** It looks at the next entry too, or at the log's origin if there is none. An audit of a whole archive still names a restore only once a segment follows it.

**Test.** `TestAnAuditNamesARestoreThatCutItsPeriodShort`.

**Cost.** None.
