# K5: an import was outside the gateway's budget

**How it showed.** It was found by reading. An import takes about four times the model's file, and floods alone had taken a gateway to 1,938 MiB of its 2,048. A test then showed that a gateway whose tenants held
all their memory still began to read an upload that needed the whole heap.

**Cause.** The gateway's memory is divided in advance, and imports had no part of it.

**Fix.** An import borrows from the tenants' part, up to 384 MiB of its 512, unless the heap's limit was raised enough. The tenants can then grow only within the rest. If they hold more than that for 3 s, an upload is answered 503.

That first fix left a file of over 96 MiB, the rest of whose import came out of what strangers, caches and open requests were not using. Such an upload is now refused
before it is read, with the `GOMEMLIMIT` that it needs. An upload and the referee's import could also add up to more than was lent. Now all imports share one limit: an upload waits for the referee's, and one that is being read is broken off for it.

That refused GPT-2 and BERT-base even on an idle gateway, which was worse than the bug. So such an upload now borrows up to 576 MiB of the open requests' part, less all that is live in the heap when it begins.
The scheduler is not held to that loan, so a queue that grows by hundreds of thousands during the upload can take it back.

What is also left is that the referee goes on if the tenants keep their memory for 3 s, or if the file is too large for its own gateway. It can't wait for the tenants, since their calls may be waiting for the very
batch that is in dispute. To overflow the heap, the strangers and the open requests must be near their bounds at the same time.

**Test.** In `internal/role/gateway/publish_test.go`: `TestAModelIsNotImportedInMemoryThatTheTenantsHold`, `TestAVeryLargeModelIsNotImportedInMemoryThatOthersMayTake`, `TestAnUploadGivesWayToTheReferee` and their neighbours.

**Cost.** While a model is uploaded, imported and stored, that gateway's tenants have less memory: about half with the 60M model, and at least a quarter. An overloaded gateway may refuse an upload.
A file of over 240 MiB needs a higher `GOMEMLIMIT` than the default, where an idle gateway had taken 400.

**How it ended.** [Sealers import and referee](../../roles.md), and a gateway holds no model, so all that lending is deleted, with the tests above. `TestAModelIsPublishedWhileTheTenantsHoldAllTheirMemory` shows it.
