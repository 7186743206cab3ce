# OP9. The tenants' commands needed the folder of gateway-1

An independent test of the operator's tools found this. It is the same bug as [AC5](AC5-revoking-needed-the-folder-of-gateway-1.md).

**How it showed.** Once gateway-1 was revoked and its folder deleted, no tenant could be added, revoked or erased with `--dir`.

**Cause.** The first tokens' hashes were read from that folder, by its name.

**Fix.** Any gateway in `cluster.json` will do.

**Test.** `TestAnyGatewaysFolderWillDo`, in `internal/admin/access`.

**Cost.** None.
