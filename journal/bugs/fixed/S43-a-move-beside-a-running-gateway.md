# S43. A gateway that ran through the move served an undone outcome

**How it showed.** An independent review left one gateway running through a move to external storage with `--accept-loss`. It went on answering from its memory, with an outcome that the move had undone.

**Cause.** The move asked only the stores whether they were running.

**Fix.** It asks the gateways too, before and after the copying, and refuses if one answers. A gateway counts as stopped only if its host says so, or the operator names it with `--without`, as for a plain `restore`. A first fix took a silent gateway to be off. One that is named while it runs is the known issue K4.

**Test.** `TestTheMoveRefusesBesideARunningGateway` and `TestTheMoveRefusesBesideASilentGateway`, in `test`.

**Cost.** The move also waits 20 s for a gateway whose host is silent, and that gateway must be named.

**Since then.** The move in place is gone. A restore into a new cluster asks the old one whether the backup is its last, and `test/storage` tests that. See [one-history.md](../../one-history.md).
