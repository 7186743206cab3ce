# TO6. A forced retirement left the old master key in use

An independent test of the operator's tools found this.

**How it showed.** A gateway and a scheduler were paused during `keys retire master-key --force`. They woke, and the retired key read the results that they then wrote.

**Cause.** A node that had a keyring only logged that it could not open the stored one, and went on in the old generation.

**Fix.** A retirement is an entry among the revocations, and the command waits out the leases. A node uses no keyring whose master key is listed there. One that can't open the stored keyring exits, as it would at its start, so that a scheduler gives up its office.

**Test.** `TestAGatewayThatMissedARetirementWritesNothingUnderTheOldMasterKey`, in `internal/role/gateway`.

**Cost.** A retirement takes 1.25 s longer. A node that missed it must be started again with its `keys.json`.
