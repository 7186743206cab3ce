// Package slice is the argument that proves one slice of a model on a batch. It is
// section 8 of docs/reference/protocol.md.
//
// It knows no operators, only tensors and three statements about them: a sum of products is zero, some
// tuples are rows of a table, and a tensor is read from a table. It promises that a proof verifies
// only if the committed tensors satisfy every statement of the key, but for the chances in section 10.
// Package lower makes those statements of a model's ops.
//
// The protocol is written once, as its verifier. The prover runs that verifier too, and each
// call of session.prove writes the messages that the verifier reads next. When verifying, those
// calls do nothing, so an auditor can skip them, and every method of prover.
//
// The package imports tensor and zk.
package slice
