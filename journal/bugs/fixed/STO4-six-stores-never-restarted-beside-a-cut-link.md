# STO4. Six stores never started again while one link was cut

**Found by** an independent test of the stores.

**How it showed.** The stores restarted while the link between two zones was down. All six ran, and the third zone reached both others, but nothing was accepted until the link healed.

**Cause.** A restarted store of an even cluster copies the best log, and took it only from the store that had it. The recovery does not know who reaches whom, and chose the same stores each time.

**Fix.** A store that does not hear from the best log's store has another store of the recovery pass the copy on. A coordinator also remembers which stores have failed to start, and prefers the others next time.
That covers a store which answers and can't call out. Any bare majority with the best log is safe, so no rule of safety changed.

**Tests.** `TestSixStoresRestartBesideACutLink` failed before the fix. `TestARecoveryPassesOverAStoreThatHasFailedToStart` checks the choice.

**Cost.** None while the links are whole.
