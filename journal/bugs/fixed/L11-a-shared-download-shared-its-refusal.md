# L11: a shared download shared its refusal

An independent tester suspected this bug from the code, and a test showed it.

**How it showed.** Clients made by `Client.As` share the download of a card or a proof. If the tenant who began it had a revoked token, another tenant's call got the 401. Likewise, if a gateway named another batch's proof for one request, the requests that were truly waiting for that proof got `ErrUnverified`.

**Cause.** The cache gives a load's error to all who wait for it, but the call is made with one caller's token and ID.

**Fix.** A caller takes another's failure only if its own call would have been the same (`client/loads.go`). Otherwise it asks again.

**Test.** `TestOneCallersRefusalDoesNotFailAnotherWhoSharesItsDownload`.

**Cost.** A proof that no gateway serves rightly is asked for once for each request that waits for it, one after another.
