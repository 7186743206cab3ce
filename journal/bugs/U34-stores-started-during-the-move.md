# U34. The move to external storage lost the results of stores that started during it

**How it showed.** An independent tester started the nodes again while `restore` was copying. They confirmed results, during the move and after it. The move succeeded with no `--accept-loss`, and those results were 404 once the gateways had restarted.

**Cause.** The move checked the stores only at its start, and nothing kept them from running afterwards.

**Fix.** It holds the locks of the stores in the operator's folder until it ends, and makes all its checks again before it changes the configuration. It then leaves a file in each of those stores' data, with which the store refuses to start. A store on another host can only be asked, and a move beside one needs `--accept-loss` as before.

**Test.** `TestExternalStorage/a_store_is_started_during_the_move`, in `test`.

**Cost.** The move may wait a second 20 s for a store that is silent. To go back to the old stores, an operator must remove that file.
