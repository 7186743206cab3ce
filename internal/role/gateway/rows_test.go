package gateway

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/quota"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
)

const inferFraud = "POST /v2/models/fraud/infer"

func (h *harness) noneRecorded(ids ...string) {
	h.t.Helper()
	for _, id := range ids {
		if h.status(id).State != store.Absent {
			h.t.Errorf("%s was recorded", id)
		}
	}
}

// wholeTensor takes as one request what activate(2) takes as two rows.
var wholeTensor = receipt.Port{Name: "x", Datatype: "FP32", Shape: []int{2, 2}, Scale: 0.5}

// infer makes a call, gives its requests their results, and returns the answer, which must be a 200.
func (h *harness) infer(g *front, card *receipt.Card, body string, ids ...string) reply {
	h.t.Helper()
	waiting := g.begin(inferFraud, body)
	h.finish(card, nil, ids...)
	return (<-waiting).is(200)
}

// However little room its tenant has, a call is busy if it is new, and never if it is not.
func TestRowsAreBusyOnlyIfTheyAreNew(t *testing.T) {
	const width = 20000
	h := newHarness(t)
	g, card := h.start(), h.activate(width)
	body := func(id string) string {
		return fmt.Sprintf(`{"id":%q,"inputs":[{"name":"x","shape":[2,%d],"datatype":"FP32","data":[%s1]}]}`, id, width, strings.Repeat("1,", 2*width-1))
	}
	h.infer(g, card, body("a"), "a.0", "a.1")

	// The body takes 80 KB and its values 480. The call itself, its rows and their results take 45 more.
	for _, room := range []int{300_000, 502_000, 515_000} {
		others := g.exhaust(alice, quota.Submission)
		others.Grow(-room, quota.Submission)
		g.call(alice, inferFraud, body("a")).is(503)
		until(func() bool { return g.resources.Calls.Load()+g.resources.Waits.Load() == 0 })
		g.call(alice, inferFraud, body("new")).is(429)
		others.Release()
	}
}

func TestACallThatWasOneRequestIsNotSplitWhenItIsSentAgain(t *testing.T) {
	h := newHarness(t)
	g, whole := h.start(), h.activatePorts(wholeTensor, nil)
	body := rowsCall("a", 2, "[1, 2, 3, 4]")
	first := h.infer(g, whole, body, "a")
	h.activate(2)
	h.network.busy.Store(true)
	g.call(alice, inferFraud, body).is(200, first.body)
}

// overtakenStores let something happen just after the first read of one ID.
type overtakenStores struct {
	store.Store
	id   string
	then func()
}

func overtaken(stores store.Store, id string, then func()) store.Store {
	return overtakenStores{stores, id, sync.OnceFunc(then)}
}

func (s overtakenStores) Read(ctx context.Context, key store.Key) (store.Status, error) {
	status, err := s.Store.Read(ctx, key)
	if key.ID == s.id {
		s.then()
	}
	return status, err
}

// pairedStores answer neither of the first two reads until both have been made.
type pairedStores struct {
	store.Store
	reads atomic.Int32
}

func (s *pairedStores) Read(ctx context.Context, key store.Key) (store.Status, error) {
	s.reads.Add(1)
	until(func() bool { return s.reads.Load() >= 2 || ctx.Err() != nil })
	return s.Store.Read(ctx, key)
}

func TestACallAndItsFirstRowAreLookedUpTogether(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(2)
	g.intake.Stores = &pairedStores{Store: h.stores}
	h.network.busy.Store(true)
	g.call(alice, inferFraud, rowsCall("a", 2, "[1, 2, 3, 4]")).is(429)
}

// forestalledStores let something happen just before the first call that would record several rows.
type forestalledStores struct {
	store.Store
	first func()
}

func forestalled(stores store.Store, first func()) store.Store {
	return forestalledStores{stores, sync.OnceFunc(first)}
}

func (s forestalledStores) AcceptAll(ctx context.Context, rs []store.Request, version store.Version) ([]store.Status, error) {
	s.first()
	return s.Store.AcceptAll(ctx, rs, version)
}

// The first attempt may still be on its way to the stores, through another gateway, when the second looks for it.
func TestACallThatIsOvertakenByItselfAndASwitchIsNotScoredTwice(t *testing.T) {
	h := newHarness(t)
	g, other := h.start(), h.start()
	whole := h.activatePorts(wholeTensor, nil)
	body := rowsCall("a", 2, "[1, 2, 3, 4]")
	var first reply
	g.intake.Stores = overtaken(h.stores, "a", func() {
		first = h.infer(other, whole, body, "a")
		h.activate(2)
		h.network.busy.Store(true)
	})
	again := g.call(alice, inferFraud, body)
	again.is(200, first.body)
}

func TestACallThatWasOneRequestIsNotMistakenForALaterRow(t *testing.T) {
	h := newHarness(t)
	g, whole := h.start(), h.activatePorts(wholeTensor, nil)
	body := rowsCall("a", 2, "[1, 2, 3, 4]")
	first := h.infer(g, whole, body, "a")
	h.activate(2)
	g.call(alice, "PUT /v1/requests/a.0", claim("9, 9")).is(202)
	g.call(alice, inferFraud, body).is(200, first.body)
}

func TestACallWithNoRoomIsNotBusyIfAnyOfItsRowsIsKnown(t *testing.T) {
	const width = 20000
	h := newHarness(t)
	g, _ := h.start(), h.activate(width)
	values := strings.Repeat("1,", width-1) + "1"
	g.call(alice, "PUT /v1/requests/a.1", claim(values)).is(202)
	g.exhaust(alice, quota.Submission).Grow(-300_000, quota.Submission) // for the body, and not for its values
	g.call(alice, inferFraud, fmt.Sprintf(`{"id":"a","inputs":[{"name":"x","shape":[2,%d],"datatype":"FP32","data":[%s,%[2]s]}]}`, width, values)).is(503)
}

// integers has the shape of activate(2), and refuses a fraction.
var integers = receipt.Port{Name: "x", Datatype: "FP32", Shape: []int{1, 2}, Readings: []receipt.Reading{{}}}

func TestRowsThatStandAreNotCalledMalformed(t *testing.T) {
	h := newHarness(t)
	g, strict := h.start(), h.activatePorts(integers, nil)
	body := rowsCall("a", 2, "[1, 2, 3, 4.5]")
	g.call(alice, "PUT /v1/requests/a.0", claim("1, 2")).is(202)
	h.finish(strict, nil, "a.0")
	g.call(alice, inferFraud, body).is(409, "a.0", "row 1")

	lenient := h.activate(2)
	first := h.infer(g, lenient, body, "a.1")
	h.activatePorts(integers, nil)
	g.call(alice, inferFraud, body).is(200, first.body)
}

func TestRowsThatStandAreNotCalledTooMany(t *testing.T) {
	h := newHarness(t)
	g := h.start()
	h.activatePorts(integers, []receipt.Port{{Name: "y", Datatype: "UINT8", Shape: []int{1, limit.MaxOutputs}}})
	g.call(alice, inferFraud, rowsCall("a", 2, "[1, 2, 3, 4]")).is(413)
	g.call(alice, "PUT /v1/requests/a.0", claim("1, 2")).is(202)
	g.call(alice, inferFraud, rowsCall("a", 2, "[1, 2, 3, 4]")).is(409, "a.0")
}

func TestEveryRowIsCheckedByTheVersionThatIsGivenRoom(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(2)
	g.intake.Stores = forestalled(h.stores, func() { h.activatePorts(integers, nil) })
	g.call(alice, inferFraud, rowsCall("a", 2, "[1, 2, 3, 4.5]")).is(400, "row 1")
	h.noneRecorded("a.0", "a.1")
}

func TestRowsAreAcceptedAllOrNone(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(2)
	body := rowsCall("a", 3, "[1, 2, 3, 4, 5, 6]")
	g.intake.Admit = func(ctx context.Context, ask service.Ask) (service.Permit, service.Busy) {
		if ask.Count > 2 {
			return nil, service.Busy{Fit: 2, RetryAfter: time.Second}
		}
		return h.network.Admit(ctx, ask)
	}
	g.call(alice, inferFraud, body).is(429, "2 of its 3 rows")
	h.noneRecorded("a.0", "a.1", "a.2")

	// A row that is known needs no permit.
	g.call(alice, "PUT /v1/requests/a.1", claim("3, 4")).is(202)
	h.infer(g, card, body, "a.0", "a.1", "a.2")
	if spent := h.network.spent.Load(); spent != 3 {
		t.Errorf("%d permits were spent", spent)
	}
}

func TestMoreRowsThanATenantsRateAreRefusedForGood(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(2)
	_, err := h.stores.Tokens(t.Context(), store.Tokens{Limits: map[string]store.Limits{alice: {Serial: 1, Rate: 2}}})
	h.must(err)
	until(func() bool { return g.tokens.Limits(alice).Serial == 1 })
	g.call(alice, inferFraud, rowsCall("a", 3, "[1, 2, 3, 4, 5, 6]")).is(413, "2 new requests a second")
	h.noneRecorded("a.0", "a.1", "a.2")
	h.infer(g, card, rowsCall("a", 2, "[1, 2, 3, 4]"), "a.0", "a.1")
}

func TestRowsThatCanNeverBeAddedAreNotAskedForAgain(t *testing.T) {
	h := newHarness(t)
	g, first := h.start(), h.activate(2)
	body := rowsCall("a", 2, "[1, 2, 3, 4]")
	g.call(alice, "PUT /v1/requests/a.0", claim("1, 2")).is(202)
	h.finish(first, nil, "a.0")
	h.activate(3)
	g.call(alice, inferFraud, body).is(409, "a.0")
	g.call(alice, inferVersion(first), body).is(409, "a.0")
}

func TestARowThatConflictsKeepsTheOthersFromBeingRecorded(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(2)
	g.call(alice, "PUT /v1/requests/a.1", claim("9, 9")).is(202)
	g.call(alice, inferFraud, rowsCall("a", 3, "[1, 2, 3, 4, 5, 6]")).is(409, "row 1")
	h.noneRecorded("a.0", "a.2")
}

func TestAPanicInOneRowEndsOnlyItsCall(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(2)
	g.intake.Stores = panickingStores{h.stores}
	h.network.busy.Store(true) // so that the rows are looked up
	g.call(alice, inferFraud, rowsCall("a", 2, "[1, 2, 3, 4]")).is(503)
	h.network.busy.Store(false)
	g.call(alice, "PUT /v1/requests/b", claim("1, 2")).is(202)
}

type panickingStores struct{ store.Store }

func (s panickingStores) Read(ctx context.Context, key store.Key) (store.Status, error) {
	if key.ID == "a.1" {
		panic("a bug")
	}
	return s.Store.Read(ctx, key)
}

// afterAccepting lets something happen once one ID has been accepted, and answers with its error.
type afterAccepting struct {
	store.Store
	id   string
	then func() error
}

func (s afterAccepting) Accept(ctx context.Context, r store.Request, version store.Version) (store.Status, error) {
	status, err := s.Store.Accept(ctx, r, version)
	return status, s.after(err, status)
}

func (s afterAccepting) AcceptAll(ctx context.Context, rs []store.Request, version store.Version) ([]store.Status, error) {
	statuses, err := s.Store.AcceptAll(ctx, rs, version)
	return statuses, s.after(err, statuses...)
}

func (s afterAccepting) after(err error, statuses ...store.Status) error {
	if slices.ContainsFunc(statuses, func(status store.Status) bool { return status.Fresh && status.Header.Key.ID == s.id }) {
		return s.then()
	}
	return err
}

func inferVersion(card *receipt.Card) string {
	return fmt.Sprintf("POST /v2/models/fraud/versions/%v/infer", card.Commitment())
}

func TestASwitchBetweenTwoRowsLeavesAllOrNoneRecorded(t *testing.T) {
	for name, fault := range map[string]error{"answered": nil, "with the answer lost": store.ErrUnavailable} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			g, named := h.start(), h.activate(2)
			g.intake.Stores = afterAccepting{h.stores, "a.0", func() error {
				h.activatePorts(integers, nil)
				for _, id := range []string{"a.0", "a.1"} {
					if h.status(id).Known() {
						h.finish(named, nil, id)
					}
				}
				return fault
			}}
			body := rowsCall("a", 2, "[1, 2, 3, 4]")
			if fault != nil {
				g.call(alice, inferVersion(named), body).is(503)
			}
			g.call(alice, inferVersion(named), body).is(200, `"ids":"a.0,a.1"`)
		})
	}
}

func TestASwitchJustBeforeTheRowsAreRecordedRefusesThemAll(t *testing.T) {
	h := newHarness(t)
	g, named := h.start(), h.activate(2)
	g.intake.Stores = forestalled(h.stores, func() { h.activatePorts(integers, nil) })
	g.call(alice, inferVersion(named), rowsCall("a", 2, "[1, 2, 3, 4]")).is(404)
	h.noneRecorded("a.0", "a.1")
	if spent := h.network.spent.Load(); spent != 0 {
		t.Errorf("%d permits were spent", spent)
	}
}

func TestARowThatIsTakenAfterItWasLookedUp(t *testing.T) {
	h := newHarness(t)
	g, other, card := h.start(), h.start(), h.activate(2)
	g.intake.Stores = forestalled(h.stores, func() { other.call(alice, "PUT /v1/requests/a.1", claim("9, 9")).is(202) })
	g.call(alice, inferFraud, rowsCall("a", 3, "[1, 2, 3, 4, 5, 6]")).is(409, "row 1")
	h.noneRecorded("a.0", "a.2")

	g = h.start()
	twin := forestalled(h.stores, func() { other.call(alice, "PUT /v1/requests/b.1", claim("3, 4")).is(202) })
	g.intake.Stores = afterAccepting{twin, "b.0", func() error { h.finish(card, nil, "b.0", "b.1", "b.2"); return nil }}
	g.call(alice, inferFraud, rowsCall("b", 3, "[1, 2, 3, 4, 5, 6]")).is(200)
}

func TestRowsWhoseCodesDoNotFitInOneCommitAreRefusedForGood(t *testing.T) {
	const width, rows = 100, 900
	h := newHarness(t)
	g := h.start()
	h.activatePorts(receipt.Port{Name: "x", Datatype: "FP32", Shape: []int{1, width}, Readings: make([]receipt.Reading, 100)}, nil)
	body := fmt.Sprintf(`{"id":"a","inputs":[{"name":"x","shape":[%d,%d],"datatype":"FP32","data":[%s1]}]}`, rows, width, strings.Repeat("1,", rows*width-1))
	g.call(alice, inferFraud, body).is(413, "900 new rows", "at most")
	h.noneRecorded("a.0")
}

func TestBusyNamesAVersionThatIsTooSlow(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(1)
	g.intake.Admit = func(context.Context, service.Ask) (service.Permit, service.Busy) {
		return nil, service.Busy{TooSlow: true}
	}
	g.call(alice, "PUT /v1/requests/a", claim("1")).is(429, "too slow for the provers")
}
