# LED6. After a restore, `store migrate` failed accepted work unasked

**Found by** an independent test of the leads that other tests of 0.3.0 had left. The guide to upgrading admitted it (KNO10).

**How it showed.** A backup of 0.2.1 had an open job. It was restored and migrated, with no `--accept-loss` at either step. All 200 lines failed, and the warning came afterwards.

**Cause.** The migration took the format `Migrating` for the consent of an earlier run. A restore gives that format too.

**Fix.** Consent is no longer inferred from anything: only a run with `--accept-loss` fails work that an earlier release could finish. The check is made again once the earlier release is shut out,
since a gateway that the migration could not reach may have accepted more. After a restore, the refusal says to restore the backup with the old program.

**Test.** `TestEveryFeatureOutlastsARestoreOfAnOldBackup`, on both kinds of storage. It had required the failure with no flag, and now requires the refusal first.

**Cost.** A run with `--accept-loss` that is killed before it has failed the work needs the flag again.
