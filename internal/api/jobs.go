package api

import (
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/receipt"
)

// The bounds of a job's body, after any decompression.
const MaxJobLines, MaxJobBytes = 100_000, 1 << 30

// Cancelled is the Error of a line that had not started when its job was cancelled.
const Cancelled = "cancelled"

// A Job is how far one has come. Its Status is Pending or Done.
type Job struct {
	ID              string         `json:"id"`
	Status          string         `json:"status"`
	Model           string         `json:"model"`
	ModelCommitment receipt.Digest `json:"model_commitment"`
	ServiceClass    service.Class  `json:"service_class"`
	Accepted        time.Time      `json:"accepted"`
	Deadline        time.Time      `json:"deadline"`
	Cancelled       bool           `json:"cancelled,omitempty"`
	Counts          Counts         `json:"counts"`
	// More repeats HeaderMore.
	More bool `json:"more,omitempty"`
	// Acceptance is in a submission's 202, and wherever it is asked for. It is a signed logproof.JobAcceptance.
	Acceptance string `json:"acceptance,omitempty"`
}

// HeaderMore is "true" on a job whose input goes on in another. Whoever lacks that input can then tell a part from the whole.
const HeaderMore = "Sliceproof-More"

// Counts are of a job's lines.
type Counts struct {
	Total  int `json:"total"`
	Done   int `json:"done"`
	Failed int `json:"failed"`
}

// A Line is one line of a job's results.
type Line struct {
	Outcome
	Evidence
}

// Evidence is what proves an outcome, as far as it was asked for. What many outcomes share comes once in an answer, with the first.
type Evidence struct {
	// Receipt stops short of the seal, whose SHA-256 is ProofHash. Proof is that seal.
	Receipt   []byte          `json:"receipt,omitempty"`
	ProofHash *receipt.Digest `json:"proof_sha256,omitempty"`
	Proof     []byte          `json:"proof,omitempty"`
	// Inclusion is an inclusion file. Those of one Segment's outcomes differ only in their logproof.Leaf.
	Segment   uint64 `json:"segment,omitempty"`
	Leaf      []byte `json:"leaf,omitempty"`
	Inclusion string `json:"inclusion,omitempty"`
}

// A Page is part of a list. After is the cursor from which the list goes on, now or later.
type Page[T any] struct {
	Data    []T    `json:"data"`
	After   string `json:"after"`
	HasMore bool   `json:"has_more"`
}

// MaxPage bounds a Page's Data.
const MaxPage = 1000

// A Listed is one of a tenant's outcomes, with the time of its segment and the name of its model.
type Listed struct {
	Time    time.Time `json:"time"`
	Model   string    `json:"model"`
	Outcome Outcome   `json:"outcome"`
	Evidence
}

// Usage counts the outcomes of one day in UTC, tenant, model name and class.
type Usage struct {
	Day          string        `json:"day"`
	Tenant       string        `json:"tenant"`
	Model        string        `json:"model"`
	ServiceClass service.Class `json:"service_class"`
	Done         int64         `json:"done"`
	Failed       int64         `json:"failed"`
	// CoreSeconds is the results' share of the processor time of all the cluster's nodes.
	CoreSeconds float64 `json:"core_seconds"`
}
