# G25. One network of IPv6 could fill every share of the strangers

**Who found it.** An independent review, by reading.

**How it showed.** In a test, the addresses of one /64 fell in nearly all of the strangers' 64 shares. One host often has a whole /64, so it could delay every newcomer, at the public port and at the nodes' own.

**Cause.** The share was a hash of the whole address.

**Fix.** It is a hash of the first 64 bits. The addresses that tenants have called from are still kept whole, so a neighbour's flood does not get their shares. Whoever has many networks, such as a /56, has a flood from many addresses, as SECURITY.md describes.

**Test.** `TestTheAddressesOfOneIPv6NetworkHaveOneShare`.

**Cost.** Honest newcomers in one /64 have one share among them, as those behind one address of IPv4 do.
