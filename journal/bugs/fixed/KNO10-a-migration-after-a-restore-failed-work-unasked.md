# KNO10. After a restore, `store migrate` failed accepted work unasked

This is [LED6](LED6-a-migration-after-a-restore-failed-work-unasked.md).
