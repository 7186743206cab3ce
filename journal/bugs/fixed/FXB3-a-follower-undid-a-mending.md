# FXB3. A follower undid the mending of `backup --reread`

**Found by** an independent test of the fix of [KNO4](KNO4-a-locked-backup-that-lacked-results-passed.md).

**How it showed.** A run beside the follower mended a damaged pack, and exited 0. Seconds later `fsck` named the same damage.

**Cause.** The follower went on from its own memory, and so its next manifest named the damaged version. Only its own check could find that, and in a backup of over a GiB only by chance.

**Fix.** A writer leaves a note in the bucket of each version that it has found gone. Each update lists the notes, and reads any such version that it names. So a false note costs one read, and drops nothing.
Watching for the other run's manifest would have needed a listing of 150,000 in each update. Reading each pack that has a later version would have made a restore read everything after an erasure.

**Test.** `stays mended beside a follower`, in `TestALockedBackup`. It and the finder's script failed before.

**Cost.** One more call in each update, and the folder `notes/`, which is swept like the others. An update that was under way may still name the damage, until the next one. A writer leaves at most 1,000 notes.
