package gateway

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// A submission is a request that has been parsed, and not yet held against any
// version's card.
type submission struct {
	tenant      string
	request     *receipt.Request
	fingerprint store.Digest
	// check, if not nil, may refuse the version that a new request would get.
	check func(*receipt.Card) *problem
}

// withSubmission calls use with what parse makes of the call's body. A kilobyte
// of gzip can take a core a quarter of a second and become megabytes of values, so a
// tenant's bodies are parsed one at a time, and it is charged for what they become.
func (c *call) withSubmission(parse func(body []byte) (*receipt.Request, error), use func(submission) error) error {
	return c.withBody(func(body []byte) error {
		s := submission{tenant: c.tenant}
		err := c.limits.parsing.do(c.r.Context(), c.tenant, func() (err error) {
			if s.request, err = parse(body); err == nil {
				s.fingerprint = s.request.Fingerprint()
			}
			return err
		})
		if err != nil {
			return err
		}
		size := 0
		for _, t := range s.request.Inputs {
			size += 8*(len(t.Shape)+len(t.Data)) + 16*len(t.Text)
			for _, text := range t.Text {
				size += len(text)
			}
		}
		growth := max(0, size-len(body))
		if !c.limits.bodies.take(c.tenant, growth) {
			return errCrowded
		}
		defer c.limits.bodies.give(c.tenant, growth)
		return use(s)
	})
}

// accept records s, or finds that it was recorded before.
//
// The usual way takes one call to the stores: the cached catalog names a version,
// and the stores check both that it is still active and that the ID is new. Only
// a refusal needs more, because it must rest on neither assumption.
func (g *gateway) accept(ctx context.Context, s submission) (status store.Status, err error) {
	defer func() { g.metrics.observeSubmission(ctx, s.tenant, status, err) }()
	header := store.Header{
		Key:         store.Key{Tenant: s.tenant, ID: s.request.ID},
		ModelName:   s.request.Model,
		Fingerprint: s.fingerprint,
	}
	version := activeVersion(g.catalog.cached(), header.ModelName)
	status, known := g.released.find(header.Key) // which needs no store
	for !known {
		status, err = g.record(ctx, s, header, version)
		_, refused := errors.AsType[*problem](err)
		if !refused && !errors.Is(err, store.ErrSwitched) {
			break
		}
		refusal := err
		if status, err = g.stores.Read(ctx, header.Key); err != nil || status.State != store.Absent {
			break
		}
		catalog, err := g.catalog.fresh(ctx)
		if err != nil {
			return store.Status{}, err
		}
		current := activeVersion(catalog, header.ModelName)
		if refused && current == version {
			return store.Status{}, refusal
		}
		version = current
	}
	if err == nil && (status.Header.Fingerprint != header.Fingerprint || status.Header.ModelName != header.ModelName) {
		return store.Status{}, errConflict
	}
	return status, err
}

// record tries to record s against version. A problem means that it would be
// refused, if it is new and that version is active.
func (g *gateway) record(ctx context.Context, s submission, header store.Header, version store.Version) (store.Status, error) {
	if version == (store.Version{}) {
		return store.Status{}, noModel(header.ModelName)
	}
	if listed := s.request.Commitments; len(listed) > 0 && !slices.Contains(listed, version.Model) {
		return store.Status{}, problemf(http.StatusPreconditionFailed,
			"commitments: the active version is %v, which is not listed; nothing was recorded", receipt.Digest(version.Model))
	}
	card, err := g.card(ctx, version.Model)
	if err != nil {
		return store.Status{}, err
	}
	if s.check != nil {
		if p := s.check(card); p != nil {
			return store.Status{}, p
		}
	}
	claim, err := card.Quantize(s.request)
	if err != nil {
		return store.Status{}, malformed(err)
	}
	now, err := g.clock.Now(ctx)
	if err != nil {
		return store.Status{}, problemf(http.StatusServiceUnavailable, "%v; send it to another gateway", err)
	}
	ticket, retryAfter := g.network.Admit(ctx, s.tenant, version.Model)
	if ticket == nil {
		busy := problemf(http.StatusTooManyRequests, "busy: it could not be proved within the deadline of %v, and was not recorded", g.deadline)
		busy.retryAfter = retryAfter
		return store.Status{}, busy
	}
	defer ticket.Spend()

	header.Model, header.InputCommitment = version.Model, claim.Commitment()
	status, err := g.stores.Accept(ctx, store.Request{Header: header, Codes: claim.Codes, Raw: claim.Raw, Accepted: now}, version)
	// When the stores are silent the request may yet be recorded, and need its room.
	if !status.Fresh && !errors.Is(err, store.ErrUnavailable) {
		ticket.Refund()
	}
	return status, err
}

// saturated lists the values of an accepted request that its version clamps, and names
// them in a header. That is only advice, so the answer does without it if there is no card.
func (g *gateway) saturated(ctx context.Context, c *call, s submission, status store.Status) receipt.Saturations {
	card, err := g.card(ctx, status.Header.Model)
	if err != nil {
		return nil
	}
	claim, _ := card.Quantize(s.request)
	if len(claim.Saturated) > 0 {
		c.w.Header().Set(api.HeaderSaturated, claim.Saturated.String())
	}
	return claim.Saturated
}

func activeVersion(catalog *store.Catalog, name string) store.Version {
	if catalog == nil {
		return store.Version{}
	}
	return catalog.Active[name]
}

func noModel(name string) *problem {
	return problemf(http.StatusNotFound, "model: none named %q is active", name)
}
