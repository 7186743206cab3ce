# UO6. A go-on did not publish a version's second name

An independent test of the operator's tools found it.

**How it showed.** A dump had a version under a private name, and it was later published under a second. After the go-on, a tenant of the second got 404 for its result's card.

**Cause.** The go-on took a version's names from the bucket only if the database had none.

**Fix.** It takes each that the database lacks. If the version had been retired, and the new name brought its weights back, that name can activate it. A version that was published again under its old name stays retired, since the bucket does not say under which of its names. Its card is served.

**Test.** `TestGoOnPublishesAVersionUnderEachOfItsNames`.

**Cost.** A publication that failed at its very last step takes effect at a go-on, as one of a new version already did.
