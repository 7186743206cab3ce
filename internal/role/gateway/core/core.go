// Package core submits requests and awaits their outcomes. The handlers of each protocol only parse and encode.
//
// It promises that a tenant can name only its own requests, and that the lease, the tenant's limits and its share of
// memory bind every protocol alike. Its refusals are problems. It may import caller, intake and results, and knows no HTTP.
package core

import (
	"context"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/gateway/caller"
	"github.com/sliceproof/sliceproof/internal/role/gateway/intake"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/role/gateway/results"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// A Core is the only way from a handler to intake.
type Core struct {
	intake  *intake.Intake
	results *results.Reader
	signer  Signer
}

// A Signer returns the signed notes that a request was accepted, and a job whose lines have some digest.
type Signer interface {
	Acceptance(context.Context, store.Status) ([]byte, error)
	JobAcceptance(ctx context.Context, j *store.Job, lines store.Digest) ([]byte, error)
}

// New returns a core.
func New(in *intake.Intake, reader *results.Reader, signer Signer) *Core {
	return &Core{intake: in, results: reader, signer: signer}
}

// A Request is one that has been accepted.
type Request struct {
	Status    store.Status
	Saturated receipt.Saturations // the inputs that its version clamps
	Salt      []byte              // if the gateways have added it
	Lane      service.Lane        // if this call has had it admitted
	Outcome   api.Outcome         // once it has been awaited
}

// update takes a later reading of r's ID. It fails if r has expired meanwhile, since the ID may by now be another request's.
func (r *Request) update(later store.Status, err error) error {
	if err == nil && later.Header != r.Status.Header {
		err = store.ErrExpired
	}
	if err == nil {
		r.Status = later
	}
	return err
}

// admit refuses all but a tenant, and charges the call if its handler has not.
func admit(c *caller.Caller) error {
	if role := c.Role(); role != "" && role != api.Tenant {
		return caller.ErrNotTenant
	}
	return c.Admit(0, 0)
}

// SaltKey returns the key of the salts that the gateways add to the caller's requests.
func (co *Core) SaltKey(c *caller.Caller) (key [32]byte, _ error) {
	if err := admit(c); err != nil {
		return key, err
	}
	key, err := co.intake.SaltKey(c.Context(), c.Tenant)
	if err == nil && key == [32]byte{} {
		err = problem.New(problem.Unavailable, "there is no salt key until a model has been published")
	}
	return key, err
}

// readOutcomes first charges the call for them, by the versions that they were given in the end, and for so many more bytes.
func (co *Core) readOutcomes(c *caller.Caller, bytes int, requests ...*Request) error {
	for _, r := range requests {
		size, err := co.results.OutcomeBytes(c.Context(), r.Status)
		if err != nil {
			return err
		}
		bytes += size
	}
	if err := c.Hold(bytes); err != nil {
		return err
	}
	return intake.EachRow(len(requests), func(i int) (err error) {
		requests[i].Outcome, err = co.results.Outcome(c.Context(), requests[i].Status)
		return err
	})
}
