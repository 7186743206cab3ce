# AS4. Tokens that were within their bound stopped the cluster

We found this when we ran a cluster with as many tokens as the fix of [AC18](../AC18-too-many-tokens-stopped-the-cluster.md) allows.

**How it showed.** With 40,000 revoked tokens on PostgreSQL, an idle cluster on three cores answered every call with 503. On the built-in stores, each change of 20,000 took about 10 s.

**Cause.** Each gateway and scheduler renews its lease three times a second, and each renewal read or copied all the tokens. After a change, every built-in store sent them all to each renewal that was under way.

**Fix.** On PostgreSQL a renewal reads only the row's version, and a long record is read once for each version. A built-in store sends only what is new, and the node checks the result against a hash of the whole. A lease that has no news is not merged again.

We also worked out the other tables of access, for 2,000 tenants and ten years. Limits, erasures and rates have an entry for each tenant, and a switch leaves 32 bytes. But no message could have a map of over 131,072 entries, which 66 canaries for all tenants would pass. That bound is now four million.

**Tests.** "a renewal reads no token again" in `internal/storage/store/storetest`, `TestAChangeOfOneTokenSendsNoOthers`, `TestNewsThatDoNotAddUpAreNotBelieved`, and the one in `internal/base/codec`.

**Cost.** A store keeps its last 32 changes in memory. With 20,000 tokens or more and a whole cluster on three cores, a change still held calls up for 1 to 3 s, and gave one of 36 a 503.
