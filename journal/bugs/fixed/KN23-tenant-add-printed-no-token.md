# KN23. `tenant add` printed no token

The second checker met this once, beside faults of the stores, and crashed.

**Cause.** The script read `token` from the command's JSON even if the command had failed. Every run that exits 0 has that field, and an empty one would have crashed nothing. So the command had said that it failed, and no token was confirmed and lost. The crash hid its reason.

**Fix.** The script reports the failure and its reason, and goes on.

**Test.** None. An independent test ran the command 52 times while stores were killed and paused, and it printed a token each time.
