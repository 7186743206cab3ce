# X90: the names of a model's pieces confirmed a guess

A model's files are cut into pieces of 4 MiB before they are encrypted. Each was named and listed by the SHA-256 of its plain bytes, and the stores read that list.
So whoever had a copy of the storage, and no key, could confirm a guess at a whole piece, such as layers that were taken from a public model.

A piece is now named by a keyed hash. Its ciphertext's hash would not do, since a file's key comes from its name. `TestNoStoredHashConfirmsAGuessAtWeights` checks it.
