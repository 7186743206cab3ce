# G10. Forty heads with no body kept the others' large claims out

**How it showed.** A body is charged by its stated length. So forty idle sockets held the common half of the budget, and a claim that is too large for a reserve, of 6 MiB among forty tenants, was always busy.

**Cause.** One tenant could borrow all of the common half. Charging a body as it arrives would not cure that, since the tenant could send all but the last byte.

**Fix.** One tenant may borrow at most 136, 144 or 160 MiB of the 256, by the kind of charge. That leaves at least 32 MiB for another's submission. Two tenants together can still take it all.

**Test.** `TestOneTenantCannotKeepAnothersLargeClaimsOut`. It sends a claim that is just too large for a reserve, and asks the budget itself for the room of the largest.

**Cost.** A lone tenant has 15% to 37% less of the common half than it had.
