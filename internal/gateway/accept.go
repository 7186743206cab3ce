package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/gateway/quota"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// A submission is a request that has been parsed, and not yet held against any
// version's card.
type submission struct {
	header  store.Header     // without the version and the input commitment
	request *receipt.Request // nil once it has been found busy
	// check, if not nil, may refuse the version that a new request would get.
	check func(*receipt.Card) *problem
	// crowded says that the tenant has no room for it, so it is busy if it is new.
	crowded bool

	// saturated is what the version quantizedBy clamps.
	quantizedBy store.Digest
	saturated   receipt.Saturations
}

// readSubmission reads and parses the call's body. A kilobyte of gzip can take a core a quarter
// of a second and become megabytes of values, so a tenant's bodies are parsed one at a time,
// and it is charged for what they become.
func (c *call) readSubmission(parse func(body []byte) (*receipt.Request, error)) (*submission, error) {
	body, err := c.readBody(quota.Submission)
	if err != nil {
		return nil, err
	}
	s := new(submission)
	err = c.limits.parsing.Do(c.r.Context(), c.tenant, func() error {
		// What a small body is parsed into is bounded by the turn. For a large one that is not enough.
		if len(body) > maxBody && !c.bodyCharge.Resize(parsedBytesPerByte*len(body), quota.Submission) {
			return errCrowded
		}
		r, err := parse(body)
		if err != nil {
			return err
		}
		s.header = store.Header{Key: store.Key{Tenant: c.tenant, ID: r.ID}, ModelName: r.Model, Fingerprint: r.Fingerprint()}
		s.request, s.crowded = r, !c.bodyCharge.Resize(parsedSize(r), quota.Submission)
		return nil
	})
	return s, err
}

// parsedBytesPerByte allows for the body itself, and for a value in every two bytes while the list of them grows.
const parsedBytesPerByte = 12

// parsedSize estimates the memory of a request's values, and of their codes on the way to the stores.
func parsedSize(r *receipt.Request) int {
	size := len(r.Model) + len(r.Salt) + 32*len(r.Commitments)
	for _, t := range r.Inputs {
		size += 128 + len(t.Name) + 8*len(t.Shape) + 12*len(t.Data) + 20*len(t.Text)
		for _, text := range t.Text {
			size += len(text)
		}
	}
	return size
}

// submit records s, or finds that it was recorded before. The call then holds nothing of its body.
func (g *gateway) submit(c *call, s *submission) (store.Status, error) {
	defer c.bodyCharge.Release()
	ctx, cancel := c.storeContext()
	defer cancel()
	status, err := g.accept(ctx, s, &c.bodyCharge)
	if err == nil && (status.Header.Fingerprint != s.header.Fingerprint || status.Header.ModelName != s.header.ModelName) {
		status, err = store.Status{}, errConflict
	}
	g.metrics.observeSubmission(ctx, c.tenant, status, err)
	if err == nil {
		c.saturated = g.saturated(ctx, s, status.Header.Model)
	}
	if len(c.saturated) > 0 {
		c.w.Header().Set(api.HeaderSaturated, c.saturated.String())
	}
	s.request = nil
	return status, err
}

// accept returns the status of the first request with s's ID, which may be s.
//
// The usual way takes one call to the stores: the cached catalog names a version,
// and the stores check both that it is still active and that the ID is new. Only
// a refusal needs more, because it must rest on neither assumption.
func (g *gateway) accept(ctx context.Context, s *submission, charge *quota.Charge) (store.Status, error) {
	key := s.header.Key
	if status, ok := g.released.find(key); ok {
		return status, nil
	}
	g.catalog.renewAfter(catalogAge)
	version := activeVersion(g.catalog.cached(), s.header.ModelName)
	start := time.Now()
	for isNew := false; ; isNew = true {
		status, err := g.record(ctx, s, version)
		refusal, refused := errors.AsType[*problem](err)
		switch {
		case refused && refusal.status == http.StatusTooManyRequests:
			// Under overload most calls come this way, so they hold no values and wait for one read at
			// most. Another version may have room, but that is for the next attempt to find.
			s.request = nil
			charge.Release()
			if isNew {
				return store.Status{}, refusal
			}
			return g.refuseIfNew(ctx, key, refusal)
		case refused:
			status, err = g.stores.Read(ctx, key)
			if err != nil || status.State != store.Absent {
				return status, err
			}
		case !errors.Is(err, store.ErrSwitched): // which the stores say only of a new ID
			return status, err
		case time.Since(start) > retryTime:
			return store.Status{}, busy(store.ErrBusy.Error(), 0)
		}
		tried := version
		version, err = g.versionAfter(ctx, s.header.ModelName, tried)
		if err != nil {
			return store.Status{}, err
		}
		if refused && version == tried {
			return store.Status{}, refusal
		}
	}
}

// retryTime is how late a submission may still begin again with another version. Later, the stores
// are so slow that it might time out. It is certain that nothing has been recorded, so busy tells the client more.
const retryTime = storeTime / 4

// catalogAge is how old the cached catalog gets while submissions come. On slow stores, each one
// that went ahead on a version that is gone, and then had to ask for the next, would run out of time.
const catalogAge = 250 * time.Millisecond

// versionAfter returns the version to try next. It returns the one that was tried only if that is still active.
func (g *gateway) versionAfter(ctx context.Context, name string, tried store.Version) (store.Version, error) {
	if cached := activeVersion(g.catalog.cached(), name); cached != tried {
		return cached, nil
	}
	catalog, err := g.catalog.fresh(ctx)
	return activeVersion(catalog, name), err
}

// refuseIfNew returns the status of a known ID, which is never answered busy.
func (g *gateway) refuseIfNew(ctx context.Context, key store.Key, refusal *problem) (store.Status, error) {
	status, err := g.stores.Read(ctx, key)
	if err == nil && status.State == store.Absent {
		return status, refusal
	}
	return status, err
}

// refuseUnread answers a PUT whose body there was no room to read. Without the body,
// a resubmission can't be told from a conflict, so a known ID is asked to come again.
func (g *gateway) refuseUnread(c *call, key store.Key) error {
	ctx, cancel := c.storeContext()
	defer cancel()
	status, err := g.refuseIfNew(ctx, key, errNoRoom)
	if err == nil {
		err = errCrowded
	}
	g.metrics.observeSubmission(ctx, c.tenant, status, err)
	return err
}

// record tries to record s against version. A problem means that it would be
// refused, if it is new and that version is active.
func (g *gateway) record(ctx context.Context, s *submission, version store.Version) (store.Status, error) {
	if s.crowded {
		return store.Status{}, errNoRoom
	}
	header := s.header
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
	s.quantizedBy, s.saturated = version.Model, claim.Saturated
	now, err := g.clock.Now(ctx)
	if err != nil {
		return store.Status{}, problemf(http.StatusServiceUnavailable, "%v; send it to another gateway", err)
	}
	ticket, retryAfter := g.network.Admit(ctx, header.Key.Tenant, version.Model)
	if ticket == nil {
		why := fmt.Sprintf("it could not be proved within the deadline of %v", g.deadline)
		return store.Status{}, busy(why, retryAfter)
	}
	defer ticket.Spend()

	header.Model, header.InputCommitment = version.Model, claim.Commitment()
	status, err := g.stores.Accept(ctx, store.Request{Header: header, Codes: claim.Codes, Raw: claim.Raw, Accepted: now}, version)
	// When the stores are silent the request may yet be recorded, and need its room.
	if !status.Fresh && !errors.Is(err, store.ErrUnavailable) {
		ticket.Refund()
	}
	if errors.Is(err, store.ErrBusy) {
		return status, busy(err.Error(), 5*time.Second)
	}
	return status, err
}

// saturated lists the values of an accepted request that its version clamps. That is
// only advice, so the answer does without it if there is no card, or the values have been let go.
func (g *gateway) saturated(ctx context.Context, s *submission, model store.Digest) receipt.Saturations {
	if s.quantizedBy == model {
		return s.saturated
	}
	card, err := g.card(ctx, model)
	if err != nil || s.request == nil {
		return nil
	}
	claim, _ := card.Quantize(s.request)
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
