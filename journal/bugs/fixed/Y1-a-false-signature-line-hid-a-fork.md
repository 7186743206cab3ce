# `submit` dropped its checkpoint, and adopted a rewritten log

**How it showed.** The operator added to its notes a false signature line for its next or its retired key, or gave its new key another name. The next `submit` into the same folder exited 0, took a log that had dropped a result, and overwrote `checkpoint`.

**Cause.** The client opened a note with the present key alone. The next run opened it with all the keys, and one false line voided the true one. `submit` took any such error for damage, and went on with no checkpoint.

**Fix.** `logproof` tries each key alone. A note that no given key opens is of another key if any of its lines could open it, whatever the key's name, and `submit` stops at that. It falls back on the inclusion files only for a damaged file, keeps that file under another name, and stops if there is none or if one can't be checked. Only `--accept-new-log` goes on without a checkpoint.

**Test.** `TestNoChangeOfKeysHidesAFork` and `TestADamagedCheckpointIsNeverThrownAway` in `internal/tool/submit`, and `TestAFalseLineVoidsNoSignature` in `receipt/logproof`.

**Cost.** A folder with a damaged checkpoint and no receipts now needs `--accept-new-log`.
