# LED5. A bucket's clock that was set back hid later backups

It was found by an independent test of other tests' leads, with one writer and no overlap. See [OPS1](OPS1-a-late-manifest-hid-a-later-backup.md).
