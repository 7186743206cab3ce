# K5: an import was outside the gateway's budget

This bug is partly fixed.

**How it showed.** It was found by reading. An import takes about four times the model's file, and floods alone had taken a gateway to 1,938 MiB of its 2,048. A test then showed that a gateway whose tenants held
all their memory still began to read an upload that needed the whole heap.

**Cause.** The gateway's memory is divided in advance, and imports had no part of it.

**Fix.** An import borrows from the tenants' part, up to 384 MiB of its 512, unless the heap's limit was raised enough. The tenants can then grow only within the rest. If they hold more than that for 3 s, an upload is answered 503.

What is left is a file of over 96 MiB under the default limit. The rest of its import comes out of what strangers, caches and open requests are not using at the time. To close that we would have to refuse GPT-2 and BERT-base
at every gateway that has the default limit, though an idle one imports them well within 2 GiB. We judged that the worse fault.

**Test.** `TestAModelIsNotImportedInMemoryThatTheTenantsHold` and `TestTheTenantsLendAnImportItsMemoryAndGetItBack`. `TestAVeryLargeModelIsNotImportedInMemoryThatOthersMayTake` is expected to fail.

**Cost.** While a model is uploaded, imported and stored, that gateway's tenants have less memory: about half with the 60M model, and at least a quarter. An overloaded gateway may refuse an upload.
