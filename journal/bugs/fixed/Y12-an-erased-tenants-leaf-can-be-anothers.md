# Y12: an erased tenant's leaf could be another's

An audit ties each leaf of the log to the outcome beside it. For an erased tenant it had only the leaf's hash, and the name that the operator wrote beside that.
So an operator could file any leaf under a tenant of its own, and erase it. A real tenant then held a valid inclusion file for a second outcome of its ID, and the audit passed.
A notice could hide one too, since an audit passed over those that it could not parse.

Each place in a segment's tree now has two leaves: the outcome's, and one that names its tenant. An audit computes the second with no key, and each verifier requires it to name the receipt's tenant.
We had planned to split the record into two salted hashes. The pair needs no salt, since others see only its parent, and the file stays a plain proof of RFC 6962. It costs 32 bytes a file.
A notice of no known kind now fails an audit.

`TestAnErasureHidesNoLeafOfAnotherTenant` plays both tricks. Leaves that release 0.1.0 made name no owner, and can't be changed. [A second reading](../../before-the-freeze.md) found that new results could pass for those.
