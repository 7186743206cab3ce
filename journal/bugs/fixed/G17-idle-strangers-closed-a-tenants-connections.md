# G17. Idle strangers made a tenant's new connections close each other

**How it showed.** An independent review of G1's fix found it. Strangers at many addresses held all that they may, and sent nothing. A tenant then opened some connections at once, from an address that it had called from, and the first was closed before it could show its token. Before G1's fix the idle ones would have gone first.

**Cause.** The share with the most connections loses its oldest. The unknown addresses have 64 shares, so 320 idle connections of HTTP/2 fill the budget with only five in each. A tenant with six new ones then has the most.

**Fix.** While the unknown addresses together hold over half of the budget, only their connections are closed. A tenant's first connections from a new address are among those, as G13 says.

**Test.** `TestIdleStrangersDoNotMakeATenantsNewConnectionsCloseEachOther`.

**Cost.** A flood from a tenant's address can leave the unknown addresses only half of the budget.
