# YO6. A go-on kept results, and dropped their card

An independent test of the operator's tools found it.

**How it showed.** A go-on took the log of a store that had missed a publication, and the archive of one that had not. That version's results got 503. `backup` exited 0, and `fsck` of the backup failed.

**Cause.** The go-on took the archive's segments and keyring, and none of its files. `backup` looks for lost cards only if a published version lacks one.

**Fix.** Before a store commits a segment again, it finds the card of each result in the archives' own lists, and links it. It keeps no progress, so it may be killed. A card is in the clear and the same in every history, so any archive's will do.
The version is [listed as retired](ZS4-an-auditor-got-no-card-after-a-go-on.md), so if no store has the card, `backup` names it.

**Test.** `TestAGoOnKeepsTheCardsOfTheResultsThatItKeeps`.

**Cost.** One new call between the stores. The publication and the switch are still among what the go-on gives up, so the version must be published again for new work.
