# KB4. An old folder took the master key from every pod

An independent test of the chart found this.

**How it showed.** `secrets.sh` from an older folder replaced every Secret, and no pod could read anything.

**Cause.** Neither the script nor a running node compared the files.

**Fix.** The script changes nothing if a Secret has a step that the folder lacks. A running pod keeps its key, as in [OP5](OP5-an-old-folder-deleted-the-master-key.md).

**Test.** `TestAnOldFolderChangesNoSecretOfKubernetes`, in `internal/node/deploy`, with a stand-in for `kubectl`.

**Cost.** The script must be allowed to read the Secrets.
