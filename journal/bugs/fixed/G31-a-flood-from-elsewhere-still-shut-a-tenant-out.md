# G31. A flood from elsewhere still shut a tenant out

**Who found it.** An independent tester, who tried to break the fix for G20.

**How it showed.** A light tenant made a new connection for each of 50 calls, beside 16,000 loops of handshakes from other addresses. If the gateway restarted in the flood, 32 to 49 got no answer. If the flood's tenant had once called from the light one's address, 44 to 46 got none.

**Cause.** The tenants' addresses were only in memory. And an address stayed in the share of the first tenant that called from it, with all of that tenant's other addresses.

**Fix.** A gateway saves the addresses in its data folder, on a goroutine of its own, and reads those of the current tenants when it starts.
An address now belongs to every tenant that has called from it. A new connection goes to the one whose share has lately had fewest from other addresses. Its own address does not count, or a flood behind a balancer would spread over every tenant's share.

**What remains.** A gateway with a new or empty disk knows no address, so every tenant is a newcomer there until one of its connections gets through. A flood from any address that a tenant has called from may land in that tenant's share, as in [G13](../G13-newcomers-at-a-floods-address.md). SECURITY.md says both.

**Test.** `TestAFloodSparesAnAddressThatItsTenantOnceSharedWithAnother`, `TestTheAddressesOfCurrentTenantsOutlastARestart` and `TestAFloodAtAnAddressOfManyTenantsHasOneShare`.

**Cost.** A new file, `addresses-CLUSTER.json`, which names the tenants' addresses. It is written when one is new, at most once a second after the first eight times. A gateway whose disk hangs may take 5 s to stop, as it already could.
