# S43. A gateway that ran through the move served an undone outcome (partly fixed)

**How it showed.** An independent review left one gateway running through a move to external storage with `--accept-loss`. It went on answering from its memory, with an outcome that the move had undone.

**Cause.** The move asked only the stores whether they were running.

**Fix.** It asks the gateways too, before and after the copying, and refuses if one answers. **What is left:** a gateway that is silent is taken to be off. A plain `restore` has the operator name such a node with `--without`, and the move does not do so yet.

**Test.** `TestTheMoveRefusesBesideARunningGateway`, in `test`. `TestTheMoveRefusesBesideASilentGateway` is expected to fail.

**Cost.** The move also waits 20 s for a gateway whose host is silent.
