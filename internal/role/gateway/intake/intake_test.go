package intake

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/gateway/catalog"
	"github.com/sliceproof/sliceproof/internal/role/gateway/contact"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/role/gateway/quota"
	"github.com/sliceproof/sliceproof/internal/role/gateway/tokens"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// oneCard is stores that have only a card.
type oneCard struct {
	store.Store
	card *receipt.Card
}

func (s oneCard) File(context.Context, store.Digest, string) ([]byte, error) {
	return s.card.Bytes(), nil
}

func cardOfOneValue(t *testing.T) *receipt.Card {
	port := []receipt.Port{{Name: "x", Datatype: "FP32", Shape: []int{1, 1}, Scale: 1}}
	card, err := receipt.NewCard(receipt.Card{Inputs: port, Outputs: port, Classes: []receipt.Class{{Rows: 16}}, Levels: []receipt.Level{receipt.RootLevel()}})
	if err != nil {
		t.Fatal(err)
	}
	return card
}

// Otherwise a large call at a busy gateway would be told, at every attempt, that the stores can't be reached.
func TestQuantizingRowsDoesNotUseUpTheStoresTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		card := cardOfOneValue(t)
		in := &Intake{Catalog: catalog.New(oneCard{card: card}), Limits: func(string) tokens.Limits { return tokens.Limits{} }}
		var rows []*Submission
		for i := range 20 {
			request, err := receipt.ParseRequest(fmt.Appendf(nil, `{"id":"a%d","model":"m","inputs":[{"name":"x","shape":[1,1],"datatype":"FP32","data":[1]}]}`, i))
			if err != nil {
				t.Fatal(err)
			}
			slow := func(*receipt.Card) *problem.Problem { time.Sleep(limit.StoreTime); return nil }
			rows = append(rows, &Submission{Check: slow, header: newHeader("acme", request), request: request})
		}
		rows[len(rows)-1].Check = func(*receipt.Card) *problem.Problem {
			return problem.New(problem.Unprovable, "the last row was reached")
		}
		err := in.record(t.Context(), store.Version{Model: card.Commitment(), Since: 1}, rows...)
		if p, ok := errors.AsType[*problem.Problem](err); !ok || p.Kind != problem.Unprovable {
			t.Error(err)
		}
	})
}

// slowDatabase answers a read after three transactions of others, and its own.
type slowDatabase struct{ store.Store }

func (slowDatabase) Pace() time.Duration { return 4500 * time.Millisecond }

func (s slowDatabase) Read(ctx context.Context, _ store.Key) (store.Status, error) {
	time.Sleep(4 * s.Pace())
	return store.Status{}, ctx.Err()
}

func TestASlowDatabaseHasTheTimeToSayThatAnIDIsNew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stores := contact.New(slowDatabase{})
		in := &Intake{Stores: stores, Slack: stores.Slack, Observe: func(context.Context, string, int, store.Status, error) {}}
		if err := in.RefuseUnread(t.Context(), store.Key{ID: "new"}, errKnown); err != errNoRoom {
			t.Errorf("the refusal is %v", err)
		}
	})
}

func TestARequestIsChargedForTheClassThatItAsksFor(t *testing.T) {
	const width, budget = 448, 256 << 10
	card, err := receipt.NewCard(receipt.Card{
		Inputs:  []receipt.Port{{Name: "x", Datatype: "FP32", Shape: []int{1, receipt.Varying, width}, Lengths: []int{16, 2048}, Scale: 1}},
		Outputs: cardOfOneValue(t).Outputs,
		Classes: []receipt.Class{{Rows: 16, Slices: 1, Length: 16}, {Rows: 16, Slices: 1, Length: 2048}}, Levels: []receipt.Level{receipt.RootLevel()},
	})
	if err != nil {
		t.Fatal(err)
	}
	in := &Intake{Catalog: catalog.New(oneCard{card: card}), Limits: func(string) tokens.Limits { return tokens.Limits{} }}
	request := &receipt.Request{ID: "a", Model: "m", LeastLength: 2048, Inputs: []receipt.Tensor{{Name: "x", Datatype: "FP32", Shape: []int{1, 1, width}, Data: make([]float64, width)}}}
	s := NewSubmission("acme", request, new(quota.NewBudget(budget, 1).Charge("acme")))
	if r, err := in.quantize(t.Context(), s, store.Version{Model: card.Commitment(), Since: 1}); err != errNoRoom {
		t.Errorf("it holds %d bytes of codes in a budget of %d: %v", len(r.Codes), budget, err)
	}
	var work time.Duration
	s = NewSubmission("acme", request, new(quota.NewBudget(64*budget, 1).Charge("acme")))
	s.TakeTurn = func(cost time.Duration) { work += cost }
	if _, err := in.quantize(t.Context(), s, store.Version{Model: card.Commitment(), Since: 1}); err != nil || work < 2047*width*limit.CodeWork {
		t.Errorf("with room for its codes, it took a turn of %v: %v", work, err)
	}
}
