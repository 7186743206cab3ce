# A gateway's bare refusal ended a request, in spite of the log's key

**How it showed.** A 410 for the `PUT` or for the card was written down as "the request was accepted, and failed", while the log held its score. A 400 or a 409 for the receipt, the inclusion file or a proof of consistency ended the request too. U1 is the same bug.

**Cause.** Only the wait checked a failure against the log. Every other call passed its status on, and `submit` went by the status, whichever call it answered.

**Fix.** Only the `PUT` can refuse a request, and only the wait can fail it. Any other refusal is put to the other gateways, and is then `ErrUnverified`, unless it is a 401. Two relatives are closed too. The word that an ID was spent on a version that is not pinned needs a signed acceptance or a logged outcome. And a later run believes no refusal of the `PUT` of a request whose acceptance is in the folder. The refusal of a request that was never accepted is not signed, so it stays the gateway's word. That is no bug, since no promise says that a request is accepted, and a signature would not make a refusal true. The client reports it as a request with no score, exits with an error, and gives up no evidence for it. If the gateway scored the request all the same, sending it again finds that score.

An independent review broke the first fix. An acceptance is dropped once its result has come, so a later run believed a refusal of that request. With `--no-receipts` it wrote the refusal over the only copy of the score. A refusal of a request that has a result, in the file of results or as a receipt with no inclusion file, now stops the run.

**Test.** `TestNoRefusalTakesBackAResult`, `TestNoRefusalEndsARequestThatWasSignedFor` and `TestALaterRunBelievesNoRefusalOfWhatWasSignedFor` in `internal/tool/submit`. `TestAnIDIsSpentOnAnotherVersionOnlyIfThatIsSigned` and `TestARefusedProofOfConsistencyEndsNoRequest` in `client`.

**Cost.** A 404 for an accepted request is now `ErrUnverified`, and not `ErrNotFound`. After a restore that lost an accepted request which the network then refuses, `submit` needs `--accept-new-log`. With `--no-receipts`, a claim that was changed under its ID stops the run too.
