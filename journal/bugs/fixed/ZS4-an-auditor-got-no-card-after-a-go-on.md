# ZS4. An auditor got no card after a go-on

An independent test of the fixes to the stores found this hole in YO6's.

**How it showed.** The kept results could be read, but `audit --gateway` got 404 for their card.

**Cause.** The go-on linked the card, and left its version out of the catalog.

**Fix.** It lists the version as retired, as a go-on on PostgreSQL does with one that has no weights. Publishing the same file brings it back.

**Test.** `TestAGoOnKeepsTheCardsOfTheResultsThatItKeeps`.

**Cost.** None.

**A private name.** We suspected that listing such a version would show its name to every tenant. On real processes it stayed private, even with the gateways' disks lost, since the go-on puts back the list that the operator's machine kept. With that lost too, it is KN4.
