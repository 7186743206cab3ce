# F3. Gateways saw the stores go back, and carried on

**How it showed.** All three stores were put back to snapshots while the gateways ran. Both gateways logged "the stores have gone back to an older log", forgot what they had read, and gave one ID a second score. `status` said redundant.

**Cause.** That code was from before incarnations, when a shorter log meant a restore.

**Fix.** A gateway keeps a mark of the latest state that it has seen, on its disk too, and shows it to the stores. A quorum that is behind it commits a Stop, which only `store go-on` ends. PostgreSQL already recorded what a running gateway knew, and now gets the saved mark as well. See [the lease](../../lease.md).

**Test.** `TestStoresThatHaveGoneBackStopUntilAnOperatorDecides` and `TestAMinorityThatLagsOrGoesBackStopsNobody` in `internal/storage/store/builtin/server`; `TestStorageThatIsBehindAGatewaysMarkStopsUntilAGoOn` in `internal/storage/store/external`; `TestAGatewayStopsStoresThatHaveGoneBack`; and the scene `snapshots` of `test/promises/left-behind.py`.

**Cost.** A header on each call and its answer, and up to three small writes a second to a gateway's disk.
