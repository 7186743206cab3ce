# LD2. An old database scored an expired request again

An independent test of earlier leads found it.

**How it showed.** After a go-on, a request that had ended and expired was proved again, and counted twice.

**Cause.** An expired segment has no IDs. The go-on dropped only the open requests whose inputs' keys were gone, and older open work holds those keys back.

**Fix.** An expired segment still shows each outcome's tenant, version and class. The go-on forgets the open work of the same three. [The design](../../old-databases.md) has the options.

**Test.** `TestAnOldDatabaseOpensNoRequestThatHasExpired`.

**Cost.** Work that was still open, for longer than the retention, is forgotten too if it shares all three with an expired outcome.
