# X60. A failed look-up was taken for an absent file

An independent review noticed one case in `up`, which [O120](O120-a-copy-with-no-count-never-grows-old.md) mended. The others were found by reading every such call.

**How it showed.** It was not seen in a running cluster. If the look-up of one file failed:

- A gateway that had been left behind by a move to external storage served from the stores again.
- A store whose state was lost no longer knew that it had been sealed, and could be restored.
- `restore` and `store go-on` did not see that a gateway in the folder had moved.
- `restore` passed over a store whose `node.json` was unreadable, or took a folder for a store that runs elsewhere. A move with `--accept-loss` then left the stores able to start, as it did if a name in `--stores` was mistyped.
- `store replace` did not check for a running store, and `prover add` took a folder's name to be free.

**Cause.** The error was dropped.

**Fix.** Only "no such file" means absent. The commands refuse, and name the file. A gateway or a store waits until its disk answers.

**Test.** `TestAGatewayWaitsUntilItsDiskSaysWhetherItWasLeftBehind`, `TestASealThatCannotBeLookedUpIsNotTakenForAbsent`, `TestAStoreIsNotOverlookedBecauseAFileCannotBeRead` and `restore.txtar`. The cases of `store replace`, `prover add` and the mistyped name have no test.

**Cost.** `restore` and `store go-on` refuse while a gateway's `node.json` in their folder can't be read.

**Since then.** The gateway's file of a move is gone. The seal's test is in `sealed_test.go`. See [one-history.md](../../one-history.md).
