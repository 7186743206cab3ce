# FXB1. A locked backup that had lost a retired version's card was restored with no consent

**Found by** an independent test of the fix of [KNO4](KNO4-a-locked-backup-that-lacked-results-passed.md), which lost each object in turn. 0.3.0 checked nothing.

**How it showed.** `restore` exited 0 with no warning, and every result of that version got 503.

**Cause.** The results' versions were noted only if the ledger lacked a card. This ledger named the card, and the bucket had lost its blob. A retired version needs no other file.

**Fix.** A card that the ledger names and the backup lacks is a loss, whatever the sample has read.

**Test.** `names a lost card`, in `TestALockedBackup`. It and the finder's script failed before.

**Cost.** The restore asks even if no result needs that card.
