// Package receipt is the public format of a sliceproof receipt, and its verifier.
//
// A receipt proves that the model with a given commitment turned the input with a given commitment
// into an output, for one tenant's request. [Verify] needs the receipt, the model commitment and
// nothing else: no network, and no weights. The package promises that no file makes it panic, and that
// its work is bounded whatever the file holds.
//
// docs/reference/protocol.md specifies all of it. Of the project, the package imports only
// zk, parallel and strictjson, and it builds for WebAssembly.
package receipt
