# EXT3. A fresh copy of the folder stopped the locked backup

It was found on PostgreSQL, by an independent test of external storage. See [OPS7](OPS7-a-fresh-copy-of-the-folder-looked-like-an-intruder.md).
