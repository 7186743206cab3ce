# ER2. `redundant` came before the packs were sought

A review of [YO4's fix](YO4-an-old-disks-stubs-replaced-restored-results.md) traced this lead from an independent test.

**How it showed.** An archive had stubs in 65 hundreds, and the oldest pack was missing. After one turn of the scrub it counted as checked and sound. So `status` could say `redundant`, and an operator could give up the only good copies. It was shown on an archive alone, and not on a cluster.

**Cause.** A turn lists 64 hundreds, but reads up to 40,000 stubs. Only the reading had to end.

**Fix.** An archive is not checked while a lap of listings goes on. As before, a stub is believed while the bucket does not answer.

**Test.** `TestAnArchiveIsNotCheckedUntilEveryPackHasBeenSought`.

**Cost.** After a start, `redundant` waits for one listing for each hundred cold segments.
