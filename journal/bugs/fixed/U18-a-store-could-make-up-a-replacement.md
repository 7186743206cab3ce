# A thief with a store's folder could shut the stores out, and block the remedy

**How it showed.** An independent review used a store's certificate to tell a gateway of replacements that had never happened. The gateway saved them, and would have refused the honest stores from then on. `keys replace authority`, which is the remedy for that theft, then refused the operator's folder as an old copy.

**Cause.** The fix of S1 let a store pass on the news of a replacement, and nodes took its word.

**Fix.** `store replace` signs the successor's name, address and generation, with the key of U17. A node takes a replacement from a store only with that signature.

**Test.** `TestAStoreCanPassOnOnlyTheOperatorsReplacements` in `internal/node/rpc`.

**Cost.** A replaced store's entry in `node.json` gains `signature`.
