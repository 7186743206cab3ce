# KNO8. The upgrade's backup could lack the keyring

The journal had admitted that nobody knew whether that would be noticed. See [LED4](LED4-a-backup-with-no-keyring-passed.md).
