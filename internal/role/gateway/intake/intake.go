// Package intake turns a parsed request into a recorded one: it picks the active version, quantizes
// the values, asks the scheduler for room, and has the stores record it.
//
// It promises that a request is accepted only once it is durable, and that a resubmission is recognised
// before it can be refused. It may import catalog, rates and vault.
package intake

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/base/tracing"
	"github.com/sliceproof/sliceproof/internal/node/wallclock"
	"github.com/sliceproof/sliceproof/internal/role/gateway/catalog"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/role/gateway/quota"
	"github.com/sliceproof/sliceproof/internal/role/gateway/rates"
	"github.com/sliceproof/sliceproof/internal/role/gateway/tokens"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
	"github.com/sliceproof/sliceproof/receipt"
)

var (
	errNoRoom = problem.Busy("you have too much in progress at this gateway", 0)
	errKnown  = problem.New(problem.Unavailable,
		"that ID was accepted, but this gateway had no room to answer; send it again")
	errConflict = problem.New(problem.Conflict,
		"that ID was accepted with other values, another salt or another model name; the first request stands").WithCode("id_conflict")
)

// An Intake accepts requests. It keeps nothing but hints between them.
type Intake struct {
	Stores  store.Store
	Catalog *catalog.Catalog
	Clock   *wallclock.Clock
	Rates   *rates.Limiter
	// SaltKeys give the salt of a request that comes with none, so that its receipt confirms no guess of its claim.
	SaltKeys *vault.Vault
	Limits   func(tenant string) tokens.Limits
	// Admit returns no permit if the requests could not be proved in time.
	Admit func(context.Context, service.Ask) (service.Permit, service.Busy)
	// A live request is due in Target, and a standard one in Deadline.
	Target, Deadline time.Duration
	// Slack returns how much longer than usual the stores may take.
	Slack func() time.Duration
	// Flooded reports whether the gateway is refusing very many calls.
	Flooded func() bool
	// Released returns a request's final status, if that is known without the stores.
	Released func(store.Key) (store.Status, bool)
	// Observe is told what became of each submission.
	Observe func(ctx context.Context, tenant string, requests int, status store.Status, err error)
	// CountClass is told how many requests were given room, and how many found none.
	CountClass func(_ service.Class, accepted, busy int)

	resent resent
}

// A Submission is a request that has been parsed, but not yet checked against any version's card.
type Submission struct {
	// Lane is set by Submit, if admission has been asked.
	Lane service.Lane
	// Check, if not nil, may refuse the version that a new request would get.
	Check func(*receipt.Card) *problem.Problem
	// Crowded says that the tenant has no room for it, so it is busy if it is new.
	Crowded bool
	// Drawn says that the gateway has just drawn the ID at random, so no earlier call had it.
	Drawn bool
	// OwnSalts says that its sender chooses its salts, so that it gets none from the gateways.
	OwnSalts bool
	// Sooner says that its sender needs a part of the target latency for itself.
	Sooner bool
	// TakeTurn, if not nil, waits for its tenant's turn at some work.
	TakeTurn func(cost time.Duration)

	header  store.Header // as it came, without the version and the input commitment
	salting salting
	request *receipt.Request // nil once its values have been let go
	charge  *quota.Charge    // for request
	unpaid  bool             // whether the charge had no room to grow to that
	rows    int              // that an infer call may be divided into, or 0

	// rival is the ID that a call of the other number of rows would take. The stores record s only if that is free.
	rival store.Key

	// A row of several is looked up before its call is refused.
	known    store.Status
	label    string // such as "row 1"
	seemsNew bool   // whether the first row of its call has just been found to be absent

	// saturated is what the version quantizedBy clamps.
	quantizedBy store.Digest
	saturated   receipt.Saturations
}

// NewSubmission resizes charge to what r's values take. Submit releases it.
func NewSubmission(tenant string, r *receipt.Request, charge *quota.Charge) *Submission {
	unpaid := !charge.Resize(parsedSize(r), quota.Submission)
	return &Submission{Crowded: unpaid, header: newHeader(tenant, r), request: r, charge: charge, unpaid: unpaid}
}

func newHeader(tenant string, r *receipt.Request) store.Header {
	return store.Header{Key: store.Key{Tenant: tenant, ID: r.ID}, ModelName: r.Model, Fingerprint: r.Fingerprint()}
}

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

// patiently bounds a step that comes before any refusal. Stores that are too slow to accept work must still have the time to say
// that its ID is new, or the answer could not be busy.
func (in *Intake) patiently(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, limit.StoreTime+in.Slack())
}

// Submit records s, or finds that it was recorded before. It returns the request's status and the values
// that its version clamps. Afterwards s holds none of its values.
func (in *Intake) Submit(ctx context.Context, s *Submission) (store.Status, receipt.Saturations, error) {
	defer s.dropValues()
	ctx, cancel := in.patiently(ctx)
	defer cancel()
	status, err := in.accept(ctx, s)
	if _, refused := errors.AsType[*problem.Problem](err); refused && err != errConflict && s.rival != (store.Key{}) {
		err = cmp.Or(in.refuseIfRows(ctx, s), err) // since a conflict comes before any other refusal
	}
	if err == nil && !s.matches(status) {
		err = errConflict
	}
	in.Observe(ctx, s.header.Key.Tenant, 1, status, err)
	if err != nil {
		return store.Status{}, nil, err
	}
	saturated, err := in.saturated(ctx, s, status.Header.Model)
	return status, saturated, err
}

// matches reports whether s is the request that was accepted under its ID.
func (s *Submission) matches(status store.Status) bool {
	return (status.Header.Fingerprint == s.header.Fingerprint || s.AddedSalt(status) != nil) && status.Header.ModelName == s.header.ModelName
}

func (s *Submission) dropValues() {
	s.request = nil
	s.charge.Release()
}

// RefuseUnread is for a submission whose body there was no room to read. It returns busy if the ID is new.
// Without the body a resubmission can't be told from a conflict, so a known ID gets ifKnown.
func (in *Intake) RefuseUnread(ctx context.Context, key store.Key, ifKnown error) error {
	ctx, cancel := in.patiently(ctx)
	defer cancel()
	_, err := in.refuseIfNew(ctx, key, errNoRoom)
	err = cmp.Or(err, ifKnown)
	in.Observe(ctx, key.Tenant, 1, store.Status{}, err)
	return err
}

// accept returns the status of the first request with s's ID, which may be s.
//
// The usual way takes one call to the stores: the cached catalog names a version, and the stores check both that
// it is still active and that the ID is new. Only a refusal needs more calls, because it must not rely on the
// cached version being active, or on the ID being new.
func (in *Intake) accept(ctx context.Context, s *Submission) (store.Status, error) {
	key := s.header.Key
	if err := in.salt(ctx, s); err != nil {
		return store.Status{}, err
	}
	if s.known.Known() {
		return s.known, nil
	}
	if status, ok := in.Released(key); ok {
		return status, nil
	}
	version := in.Catalog.Guess(s.header.ModelName, key.Tenant)
	start := time.Now()
	for isNew := false; ; isNew = true {
		err := in.record(ctx, version, s)
		status := s.known
		refusal, refused := errors.AsType[*problem.Problem](err)
		switch {
		case refused && refusal.Kind == problem.NoRoom:
			// Under overload most calls come this way, so they hold little and wait for one read at
			// most. Another version may have room, but that is for the next attempt to find.
			if s.unpaid || parsedSize(s.request) > keptBytes && !in.resent.has(key) {
				s.dropValues()
			}
			if isNew {
				return store.Status{}, refusal
			}
			return in.refuseIfNew(ctx, key, refusal)
		case refused:
			status, err = in.Stores.Read(ctx, key)
			if err != nil || status.State != store.Absent {
				return status, err
			}
		case !errors.Is(err, store.ErrSwitched): // which the stores say only of a new ID
			return status, err
		case time.Since(start) > retryTime:
			return store.Status{}, problem.Busy(store.ErrBusy.Error(), 0)
		case s.rival != store.Key{}:
			if err := in.refuseIfRows(ctx, s); err != nil {
				return store.Status{}, err
			}
		}
		tried := version
		version, err = in.Catalog.Next(ctx, s.header.ModelName, key.Tenant, tried)
		if err != nil {
			return store.Status{}, err
		}
		if refused && version == tried {
			return store.Status{}, refusal
		}
	}
}

// retryTime is how far into a submission it may still start again with another version. Any later, the stores are
// so slow that a second call might time out. It is answered busy instead, which tells the client that nothing was
// recorded.
const retryTime = limit.StoreTime / 4

// refuseIfNew returns the status of a known ID, which is never answered busy.
func (in *Intake) refuseIfNew(ctx context.Context, key store.Key, refusal *problem.Problem) (store.Status, error) {
	status, err := in.Stores.Read(ctx, key)
	if err == nil && status.State == store.Absent {
		return status, refusal
	}
	return status, err
}

// record tries to record one tenant's submissions against version, all or none, and sets their statuses. A problem
// means that they would be refused, if they are new and that version is active.
func (in *Intake) record(ctx context.Context, version store.Version, all ...*Submission) error {
	requests, err := in.quantizeAll(ctx, all, version)
	if err != nil {
		return err
	}
	// The stores' time begins only now. A busy gateway may take longer than that to quantize many rows.
	ctx, cancel := context.WithTimeout(ctx, limit.StoreTime)
	defer cancel()
	now, err := in.now(ctx)
	if err != nil {
		return err
	}
	class, _ := service.Parse(all[0].request.ServiceClass) // none is live
	ask := service.Ask{Tenant: all[0].header.Key.Tenant, Model: version.Model, Class: class, Count: len(all), Within: in.Within(class, version)}
	ask.Length = requests[0].Length // which the rows of one call share
	if all[0].Sooner {
		ask.Within = in.sooner(ask.Within)
	}
	room, err := in.reserve(ctx, ask)
	if err != nil {
		return err
	}
	defer room.Settle(len(all))
	ctx = service.WithLane(ctx, room.Lane())

	for i := range requests {
		r := &requests[i]
		r.Class, r.Lane, r.Accepted, r.Due, r.Expires = class, room.Lane(), now, now.Add(ask.Within), room.Expires()
	}
	statuses := make([]store.Status, 1)
	if len(all) == 1 {
		statuses[0], err = in.Stores.Accept(ctx, requests[0], version)
	} else {
		statuses, err = in.Stores.AcceptAll(ctx, requests, version)
	}
	if errors.Is(err, store.ErrUnavailable) {
		return err // they may yet be recorded, and need their room
	}
	recorded := 0
	for i, s := range all {
		if err == nil {
			s.known, s.Lane = statuses[i], room.Lane()
		}
		if s.known.Fresh {
			recorded++
		}
	}
	room.Settle(recorded)
	if errors.Is(err, store.ErrBusy) {
		return problem.Busy(err.Error(), 5*time.Second)
	}
	return err
}

// quantizeAll stops as soon as the codes are too many for one commit, since a version may make many of one value.
func (in *Intake) quantizeAll(ctx context.Context, all []*Submission, version store.Version) (requests []store.Request, _ error) {
	size := 0
	for _, s := range all {
		r, err := in.quantize(ctx, s, version)
		if p, ok := errors.AsType[*problem.Problem](err); ok && p.Kind == problem.Invalid && s.label != "" {
			return nil, problem.Malformed(fmt.Errorf("%s: %w", s.label, p))
		} else if err != nil {
			return nil, err
		}
		if size += len(r.Codes); size > store.MaxCodesTogether {
			return nil, problem.New(problem.TooLarge,
				"inputs: %d new rows, and one call takes at most %d of this version's", len(all), len(requests))
		}
		requests = append(requests, r)
	}
	return requests, nil
}

// quantize returns what would be recorded of s against version, or why that would be refused.
func (in *Intake) quantize(ctx context.Context, s *Submission, version store.Version) (store.Request, error) {
	if s.Crowded {
		return store.Request{}, errNoRoom
	}
	header := s.header
	card, err := in.cardFor(ctx, header.Key.Tenant, header.ModelName, s.request.Commitments, version)
	if err != nil {
		return store.Request{}, err
	}
	if s.Check != nil {
		if p := s.Check(card); p != nil {
			return store.Request{}, p
		}
	}
	claim, err := card.Quantize(s.salting.asNew(s.request))
	if err != nil {
		return store.Request{}, problem.Malformed(err)
	}
	if !s.payForCodes(len(claim.Codes)) {
		return store.Request{}, errNoRoom
	}
	s.quantizedBy, s.saturated = version.Model, claim.Saturated
	header.Model, header.InputCommitment, header.Fingerprint = version.Model, claim.Commitment(), claim.Fingerprint()
	return store.Request{Header: header, Codes: claim.Codes, Raw: claim.Raw, Length: card.Shortened(len(claim.Codes)), Trace: tracing.Parent(ctx), Unless: s.rival}, nil
}

// payForCodes charges the tenant for the memory and the time of the codes that the request's values have not paid for. A request of
// one position may ask to be padded to a megabyte. It reports whether there was room.
func (s *Submission) payForCodes(codes int) bool {
	const copies = 3 // as they are, encrypted, and encoded for a call
	for _, t := range s.request.Inputs {
		codes -= t.Len()
	}
	if codes <= 0 {
		return true
	}
	if isRow := s.label != ""; !isRow && !s.charge.Resize(parsedSize(s.request)+copies*codes, quota.Submission) { // a row's call has paid
		return false
	}
	if s.TakeTurn != nil {
		s.TakeTurn(time.Duration(codes) * limit.CodeWork)
	}
	return true
}

// cardFor returns the card of a name's active version, or why a new submission that lists those commitments can't have it.
func (in *Intake) cardFor(ctx context.Context, tenant, name string, listed []receipt.Digest, version store.Version) (*receipt.Card, error) {
	if version == (store.Version{}) || !in.Limits(tenant).Allow(name) {
		return nil, NoModel(name)
	}
	if err := checkListed(listed, version.Model); err != nil {
		return nil, err
	}
	card, err := in.Catalog.Card(ctx, version.Model)
	if err != nil {
		return nil, err
	}
	if err := card.Provable(); err != nil {
		return nil, problem.New(problem.Unavailable, "%v; nothing was recorded", err)
	}
	return card, nil
}

// NoModel refuses a name that has no active version.
func NoModel(name string) *problem.Problem {
	return problem.New(problem.NotFound, "model: none named %q is active", name).WithCode("no_such_model")
}
