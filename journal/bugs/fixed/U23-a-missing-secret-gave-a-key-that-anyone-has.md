# A missing secret gave the nodes a key that anyone has

**How it showed.** An independent review took `notice_secret` out of `gateway-secrets.json`, as it is in a folder of version 0.1.0. `keys replace` succeeded, and gave the nodes the key of the empty secret. Anyone could have signed for that key, which undoes the fixes of U17 and U18.

**Cause.** The key is derived from any text, and nothing checked that there was one.

**Fix.** The commands that load the operator's keys refuse such a folder, and say how to mend it.

**Test.** `TestAMissingNoticeSecretGivesNodesNoKeyThatAnyoneHas` in `internal/node/deploy`.

**Cost.** In a folder of version 0.1.0, the `keys` commands, `store replace` and `prover add` refuse until a secret has been added.
