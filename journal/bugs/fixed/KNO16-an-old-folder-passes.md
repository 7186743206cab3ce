# KNO16. The audit passed an old folder that had lost rows or columns

See [LED15](LED15-an-old-folder-that-lost-its-last-rows.md). That one erasure blinds `--acceptances` did not repeat in an independent test: only that tenant is excused.
