# An old copy of the folder brought retired keys back

**How it showed.** The operator's folder was copied between a replacement and its retirement. Renewing the certificates from that copy exited 0. The retired admin's token then worked, the retired log key signed, and the retired authority's certificate took a whole backup. This is the second half of K13.

**Cause.** A gateway took any list of secrets that overlapped its own, and nothing checked the authorities. No node remembered a retirement, so an old `keys.json` undid one too, whether it was copied to a running node or a node was started from it.

**Fix.** Every `keys.json` has a history, with a random name for each step and a signed notice for each retired key. A node refuses to be sent a file that lacks its last step, or that has an earlier generation of its certificate, and the commands ask the gateways before they change any key. A serial number would not have done, since a copy can raise its own. A node never uses a key that it has heard to be retired. Gateways keep those notices in the stores, and the other nodes ask the gateways. A node that starts from an old folder still trusts its file until it has reached one of them; meanwhile a gateway certifies no replica, and lets the admin only read. An independent review broke this fix in four ways, which have the pages U16, U17, U19 and U20.

**Test.** `TestACopyMadeBeforeARetirementChangesNoKeys`, `TestACopyMadeBeforeAStoreWasReplacedChangesNoKeys` and `TestAnOldFileBringsNoRetiredKeyBackToARunningNode` in `internal/node/rpc`, and `TestAGatewayThatStartsFromAnOldFolderUsesNoRetiredKey` in `internal/role/gateway`.

**Cost.** `keys.json` and `gateway-secrets.json` gain `steps` and `retired`, and the stores' revocations gain the notices. Gateways answer one more call that needs no certificate. Replicas can't enrol at a gateway that has not reached the stores since it started. A gateway that does not answer adds 3 s to each `keys` command. A cluster that is restored with an old folder must have its retired keys replaced before it serves.
