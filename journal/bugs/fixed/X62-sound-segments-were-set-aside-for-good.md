# X62. A read error that passed could set sound segments aside for good

An independent review suspected this, and reading confirmed it. It was not seen in a running cluster.

**How it could show.** A store that enters an incarnation keeps its segments only as far as its index reaches. If it is rebuilding that and can't read one file just then, it sets aside that file and all the later ones. So it does with a file that it can't read when it is about to replace it. It then fetches them again. But if the other stores' copies were lost or damaged first, those results were unavailable until an operator moved the files back.

**Cause.** Nothing ever looked in `set-aside`.

**Fix.** If no other store gives a committed segment, a store looks there for a file with its hash. It does so only for a hash on the chain to a committed head, so nothing that was undone comes back. Waiting for the file in place of setting it aside would have kept a store with one bad sector from ever rejoining.

**Test.** `TestSegmentsThatWereSetAsideAreTakenBackIfNoOtherStoreHasThem`, in `internal/storage/store/builtin/server`. It sets the segments aside by the call that a store uses, and does not inject the read error.

**Cost.** A store that lacks a segment lists that folder at each attempt.
