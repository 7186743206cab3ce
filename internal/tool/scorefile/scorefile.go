// Package scorefile is the two files in which submit gives scores: the results, with a JSON object on each line, and the table.
//
// It promises to read what every release has written, and what a program that keeps the values has saved again. Nothing in these
// files is proved: an audit holds them to the receipts. It may import receiptdir, csvinput and receipt.
package scorefile

import "github.com/sliceproof/sliceproof/receipt"

// ResultsFile is the usual name of the file of results.
const ResultsFile = "results.jsonl"

// A Line is how one request ended: with verified outputs, or with an error.
type Line struct {
	Index   int              `json:"index"` // in the input, from 0
	ID      string           `json:"id"`
	Tenant  string           `json:"tenant,omitempty"`
	Model   *receipt.Digest  `json:"model_commitment,omitempty"`
	Outputs []receipt.Tensor `json:"outputs,omitempty"`
	// TopReasons is nil unless the model has reasons.
	TopReasons []receipt.Reason `json:"top_reasons,omitzero"`
	// Saturated does not say which value was marked, since that would say something of the claim.
	Saturated Mark `json:"saturated,omitzero"`
	// ModelName and Fingerprint are the request's, so that a later run can tell whether it has been changed.
	ModelName   string          `json:"model_name,omitempty"`
	Fingerprint *receipt.Digest `json:"fingerprint,omitempty"`
	Error       string          `json:"error,omitempty"`
}

// These are the errors of a request that was refused. Its ID may have a receipt all the same, from an earlier run or a later one.
const (
	Unfit        = "the request does not fit the model"
	TooLarge     = "the request is too large"
	Conflict     = "the ID was accepted for another request"
	OtherVersion = "the version of the model is not one that was pinned"
	OtherReceipt = "the folder holds a receipt for that ID with other values or another salt"
)

// Refused reports whether the line's error is one of those.
func (l Line) Refused() bool {
	return l.Error == Unfit || l.Error == TooLarge || l.Error == Conflict || l.Error == OtherVersion || l.Error == OtherReceipt
}
