# EXT1. A slow locked backup hid a later one

It was found on PostgreSQL, by an independent test of external storage. See [OPS1](OPS1-a-late-manifest-hid-a-later-backup.md).
