# DO9. One lost model file stopped every new backup

An independent test of the operator's tools found it, in [DO2](DO2-a-version-that-the-stores-had-lost-was-activated.md)'s scene.

**How it showed.** `backup` waited five minutes for the file, exited 3, and wrote no result.

**Cause.** The state still listed the file, so the backup took it for one that would come.

**Fix.** A backup asks whether any store has it. If none has, and the backup does not either, it leaves the file out, as it does on PostgreSQL. It is then written, and exits 1 until the version is retired or published again.

**Test.** `TestABackupGoesOnWithoutAFileThatNoStoreHas`.

**Cost.** One more small call for each blob that is copied.
