# The pages, the audit, tokens and the Python client

Times are from a 32-core machine that was busy with other work (a load average of about 140), so they are upper bounds.
The options that lost were argued away, not built.

## The verifier's page is one file

The page must work with no server, which rules out the usual three files: a page opened from disk may not fetch its `.wasm`. So the WebAssembly
(4.3 MB, 1.2 MB gzipped) is inside the page, which is 1.65 MB. That also lets its policy forbid every connection.

From opening the file in a fresh Chromium to the verdict took 0.70 to 0.82 s in three runs, of which 0.28 to 0.35 s came
after the drop. Later checks took 25 to 34 ms. So there is no worker thread, and no vector code.

The first version, given no commitment, showed the score and the receipt's own commitment under a warning. The screenshot
made the fault plain: it invited pasting that commitment into the field above, which verifies any forgery. It now shows
no score, and twelve digits.

## The audit reads the whole log

Finding a period by bisection would trust the segments' times, and a changed time is a way to hide a segment. So every
audit follows the whole chain, and verifies proofs only within the period. Its cost therefore grows with the log. A batch
is checked by one rebuilt tree and one root proof, not receipt by receipt: 22,404 results in 12 segments took 0.32 s, and
a folder of 3,000 receipts 0.57 s.

A chain shows nothing against someone who rewrites it to its end, so each audit prints a head for the next to be held to.

## Tokens are two sets that only grow

| Option | Why not |
|---|---|
| Edit each gateway's configuration, and tell it | A gateway that was down comes back with the revoked token |
| One table in the stores, replaced whole | Calls to the stores are hedged, so a late copy of an old call could undo a revocation |
| Ask the stores on each call | A committed outcome must be served without a quorum |

Issued and revoked hashes can be merged in any order, and gateways read them twice a second. The same property lets a
gateway keep a copy on disk without ever having to know whether that is stale. What remains is a gateway that loses its
disk while there is no quorum: it serves old outcomes to the tokens of `init` until there is one.

## Python runs the Go program

A shared library needs cgo. WebAssembly would give only the verifier, and leave backing off, failing over and sharing
proofs to be written twice. Running `sliceproof submit` gives all of it for the cost of a process: 0.09 s for one
`verify`, beside seconds for any proof. `pip install` builds the program into the wheel.
