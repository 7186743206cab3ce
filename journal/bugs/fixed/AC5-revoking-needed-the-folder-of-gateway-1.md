# AC5. The tenants' commands needed the folder of gateway-1

An independent test of access found this.

**How it showed.** Once gateway-1 was revoked and its folder deleted, no tenant could be added, revoked or erased with `--dir`.

**Cause.** The first tokens' hashes were read from that folder, by its name.

**Fix.** Any gateway in `cluster.json` will do.

**Test.** `TestAnyGatewaysFolderWillDo`, in `internal/admin/access`.

**Cost.** None.
