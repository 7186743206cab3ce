# KNO6. A go-on forgot open requests beside an expiry

**Found by** an independent reading of the guide to external storage, which admitted it. The built-in stores had it too.

**How it showed.** A request waited while a later one of its tenant, version and class was decided and expired. After a go-on from a ledger of before that, the waiting request was absent.

**Cause.** An expired segment no longer says which request it decided. The go-on dropped every open request of the same kind, so that none could get a second outcome.

**Fix.** The survivors, which are saved before any segment is thinned, named only jobs. They now name the old open requests too, and a go-on keeps those. They get results, which is better than the explicit failure that was proposed.

**Test.** `TestAnExpiryLeavesItKnownWhichRequestIsOpen` on PostgreSQL, and `TestAGoOnKeepsTheJobsThatOutlastedAnExpiry` on the built-in stores, failed before the fix.

**Cost.** Each expiry reads the open requests once. If the survivors are lost too, or an earlier release saved them, the go-on drops such requests as before.
