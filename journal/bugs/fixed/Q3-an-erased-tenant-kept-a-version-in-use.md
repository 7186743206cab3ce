# Q3. An erased tenant kept a version in use

**How it showed.** A backup was taken while a tenant had a request open. The tenant was erased, and the backup restored. `model retire` of that version was then refused for good: "try again once they have ended".

**Cause.** A restore leaves out the tenant's key, so the request is open and can never end. Schedulers and retention pass over such requests, and retirement did not.

**Fix.** Both ledgers leave the erased tenants out when they decide a retirement. The records stay, unreadable.

**Test.** The conformance case "an erased tenant keeps no version".
