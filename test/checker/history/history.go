// Package history is the record of one run: what every client sent and got, and
// what was done to the cluster meanwhile. It holds facts and no verdicts, so a
// record can be judged again later.
//
// Of the project it imports only receipt.
package history

import (
	"bytes"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/receipt"
)

const (
	// ModelName is the model whose versions are switched. Any other model has one version.
	ModelName = "fraud"
	// Unpublished is the name of no model.
	Unpublished = "unpublished"
)

// A History is a whole run. Its times count from Began, on one monotonic clock.
type History struct {
	Setup
	Calls       []Call
	Switches    []Switch
	Faults      []Fault
	Harms       []Harm
	Demands     []Demand
	Memory      []Memory
	Tokens      []Token
	Checkpoints []Checkpoint
}

// Setup is what the clients knew without asking the cluster.
type Setup struct {
	Began    time.Time
	Deadline time.Duration
	// Load is when new requests were being made, and Sweep when the last reading
	// of all of them began.
	Load  Span
	Sweep time.Duration
	// Calm is when the faults that excuse lateness had ended for good, or 0.
	// Schedulers is those that were seen in office from then on.
	Calm       time.Duration
	Schedulers []string
	// Losses is the stretches that a restore or a go-on may have made the cluster forget.
	// Every node was stopped at the end of each.
	Losses []Span
	// Cancelled is the jobs whose tenants asked for that.
	Cancelled []Key
	// Stalls is when the checker itself was kept from running.
	Stalls []Span
	// Stores and Provers are how many were started.
	Stores, Provers int
	// Timed says that the run had idle cores, so that whatever was late or unanswered needs a fault to explain it.
	Timed bool
	// OnTime says that the run's faults, if any, are no excuse for being late.
	OnTime bool
	// Light says that the load is no excuse for being busy.
	Light    bool
	Claims   [][]receipt.Tensor
	Versions []Version
}

// A Version is a model as `sliceproof prove` knows it, with no cluster.
type Version struct {
	Name       string
	Commitment receipt.Digest
	Scores     [][]receipt.Tensor // of each of the claims
	Card       []byte             // as the cluster served it, once published
}

// A Span is a stretch of the run.
type Span struct{ From, To time.Duration }

// Overlaps reports whether two spans have an instant in common.
func (s Span) Overlaps(t Span) bool { return s.From <= t.To && t.From <= s.To }

// A Key names a request.
type Key struct{ Tenant, ID string }

func (k Key) String() string { return k.Tenant + "/" + k.ID }

// A Submission is the content of a request. Two that differ conflict.
type Submission struct {
	Model string
	Claim int // an index of Setup.Claims
	Salt  [8]byte
}

// Request spells a submission out.
func (s *Setup) Request(id string, sent Submission) *receipt.Request {
	return &receipt.Request{ID: id, Model: sent.Model, Inputs: s.Claims[sent.Claim], Salt: sent.Salt[:]}
}

// Codes is the claims as the published versions of a model quantize them.
func (s *Setup) Codes(name string) (codes [][]byte) {
	for _, v := range s.Versions {
		card, err := receipt.ParseCard(v.Card)
		if err != nil || v.Name != name {
			continue
		}
		for _, inputs := range s.Claims {
			claim, err := card.Quantize(&receipt.Request{Inputs: inputs})
			if err == nil && !slices.ContainsFunc(codes, func(c []byte) bool { return bytes.Equal(c, claim.Codes) }) {
				codes = append(codes, claim.Codes)
			}
		}
	}
	return codes
}

// A Kind is one of the API's calls.
type Kind string

const (
	Put     Kind = "put"
	PutJob  Kind = "put-job" // as it bears on one line
	Infer   Kind = "infer"
	Get     Kind = "get"
	Receipt Kind = "receipt"
)

// NoAnswer is the status of a call that timed out or lost its connection.
const NoAnswer = 0

// A Call is one HTTP request and its answer. Retries are calls of their own.
type Call struct {
	Kind Kind
	Key
	Span
	Gateway int
	Bulk    bool           `json:",omitempty"`
	Sampled bool           `json:",omitempty"` // by the timekeeper
	Sent    Submission     `json:",omitzero"`
	Only    receipt.Digest `json:",omitzero"` // the one version that a put will take, if it names any

	Status     int
	Abandoned  bool           `json:",omitempty"` // it has no answer since the client chose to leave before one was due
	RetryAfter string         `json:",omitempty"`
	After      string         `json:",omitempty"` // where a wait for many may begin
	Body       receipt.Digest `json:",omitzero"`  // its SHA-256
	Proof      string         `json:",omitempty"` // names the batch of a receipt that came without its proof
	Answer     Answer         `json:",omitzero"`
	// Proved is what a receipt proves, and Rejected why it proves nothing.
	Proved   *receipt.Result `json:",omitempty"`
	Rejected string          `json:",omitempty"`
}

// An Answer is the fields of a JSON body.
type Answer struct {
	ID      string           `json:"id,omitempty"`
	Status  string           `json:"status,omitempty"`
	Model   receipt.Digest   `json:"model_commitment,omitzero"`
	Input   receipt.Digest   `json:"input_commitment,omitzero"`
	Outputs []receipt.Tensor `json:"outputs,omitempty"`
	Error   string           `json:"error,omitempty"`
	Code    string           `json:"code,omitempty"`
}

// SameScores compares values as float32, which holds every output of the models
// in use, however JSON spelled it.
func SameScores(a, b []receipt.Tensor) bool {
	return slices.EqualFunc(a, b, func(a, b receipt.Tensor) bool {
		return a.Name == b.Name && a.Datatype == b.Datatype && slices.Equal(a.Shape, b.Shape) && slices.Equal(a.Text, b.Text) &&
			slices.EqualFunc(a.Data, b.Data, func(x, y float64) bool { return float32(x) == float32(y) })
	})
}

// A Switch is one run of `sliceproof model activate`.
type Switch struct {
	Span
	Model   string
	Version receipt.Digest
	Tenants []string `json:",omitempty"` // of a canary
	Exit    int      // 0 acknowledged, 1 refused, 3 unknown
}

// A Fault lasts from the first harm until the last has been undone.
type Fault struct {
	Span
	Name  string
	Steps []string
}

// A Demand is something that had to happen by itself, given patience.
type Demand struct {
	Span
	Promise Promise
	What    string
	Unmet   string `json:",omitempty"` // what was seen in its place
}

// A Token is issued, and later revoked, while the gateways are asked what they make of it.
type Token struct {
	Tenant          string
	Issued, Revoked Change
	Uses            []Use
}

// A Change is the runs of `sliceproof tenant add` or `revoke`, up to one that succeeded.
// Its times are 0 until they have come.
type Change struct {
	Span
	Untold []int // the gateways that it named as not having confirmed it
}

// What a gateway answers a tenant that makes the admin's call. That needs no store, so it
// shows what the gateway makes of a token during an outage too.
const Known, Stranger = 403, 401

// A Use is one such call.
type Use struct {
	Span
	Gateway, Status int
}

// A Checkpoint is one that a gateway served, and the log's key had signed.
type Checkpoint struct {
	Span
	Origin string
	Size   int64
	Root   receipt.Digest
}

// Memory is one node's resident size at one time.
type Memory struct {
	At    time.Duration
	Node  string
	Bytes float64
}

// A Promise is one of docs/reference/promises.md.
type Promise string

const (
	Verified    Promise = "1 (every result verifies)"
	OneOutcome  Promise = "2 (accepted durably, one outcome)"
	Retrievable Promise = "3 (results stay retrievable)"
	Pinned      Promise = "4 (the version active at acceptance)"
	Busy        Promise = "5 (busy rather than late)"
	Recovery    Promise = "6 (recovery with no operator)"
	Contract    Promise = "7 (the API's answers)"
	Revocation  Promise = "8 (a revoked token stays out)"
	Logged      Promise = "9 (the log has one history, and all that was signed for)"
)
