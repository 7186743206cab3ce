# `store replace` in an old copy of the folder exited 0, and could lock the newest folder out

**How it showed.** An independent review ran `store replace` in copies from before and between the steps of replacing the authority. Each exited 0, though some gave the successor a retired authority's certificate. Where the gateway took the replacement, every `keys` command then refused the newest folder as an old copy. `prover add` also exited 0 in a copy that was four authorities old.

**Cause.** `store replace` did not ask the gateways about the folder. A gateway whose certificate the folder could not verify was taken to be down.

**Fix.** Both commands refuse a folder that lacks a gateway's last step, whose authority is retired, or whose authority vouches for none of the gateways that answer (`deploy/survey.go`). A folder that lacks only a store's replacement may still replace that store, which is how it becomes the newest again. If no gateway answers, an old folder can't be recognized. `store replace` then names those that it did not tell, and `prover add` no longer says for certain that the prover will work unless the stores have answered.

**Test.** `TestAnOldCopyLaysOutNoStoreOrProver` in `internal/node/rpc`.

**Cost.** A gateway that does not answer adds 3 s to `store replace`.
