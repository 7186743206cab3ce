package storetest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// Rows returns n requests, whose IDs follow from id.
func Rows(id any, n int, v store.Version) []store.Request {
	rs := make([]store.Request, n)
	for i := range rs {
		rs[i] = Request(fmt.Sprint(id, ".", i), v)
	}
	return rs
}

// acceptAllPatiently sends a set again for as long as the stores are busy.
func acceptAllPatiently(ctx context.Context, s store.Store, rs []store.Request, v store.Version) ([]store.Status, error) {
	for {
		if statuses, err := s.AcceptAll(ctx, rs, v); !errors.Is(err, store.ErrBusy) {
			return statuses, err
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// recorded counts the requests that the store has just as they are given.
func recorded(ctx context.Context, s store.Store, rs []store.Request) (n int) {
	found := make([]bool, len(rs))
	var wg sync.WaitGroup
	for i, r := range rs {
		wg.Go(func() { found[i] = IsOf(must(s.Read(ctx, r.Header.Key)), r) })
	}
	wg.Wait()
	return len(slices.DeleteFunc(found, func(is bool) bool { return !is }))
}

func severalAreAcceptedAllOrNone(ctx context.Context, t *testing.T, connect Connect) {
	c := connect()
	v := Activate(ctx, c, "v1")
	rs := Rows("a", 3, v)
	for i, s := range must(c.AcceptAll(ctx, rs, v)) {
		if s.State != store.Open || !s.Fresh || s.Header != rs[i].Header {
			t.Fatalf("row %d: %+v", i, s)
		}
	}
	must(c.Finish(ctx, Results("proof", rs[0])))

	for known, state := range []store.State{store.Decided, store.Open} {
		set := slices.Insert(Rows("b", 2, v), 1, rs[known])
		got := must(c.AcceptAll(ctx, set, v))
		if got[0].Known() || got[1].State != state || got[2].Known() || recorded(ctx, c, set) != 1 {
			t.Errorf("beside a known key: %+v", got)
		}
	}

	Activate(ctx, c, "v2")
	if _, err := c.AcceptAll(ctx, Rows("b", 2, v), v); !errors.Is(err, store.ErrSwitched) || recorded(ctx, c, Rows("b", 2, v)) != 0 {
		t.Errorf("after a switch: %v", err)
	}
	for i, s := range must(c.AcceptAll(ctx, Rows("a", 3, v), v)) { // as after a lost answer
		if !IsOf(s, rs[i]) || s.State == store.Open && s.Fresh {
			t.Errorf("row %d, sent again: %+v", i, s)
		}
	}
}

// Gateways send sets that share their middle key, while the version is switched.
func noRaceDividesASet(ctx context.Context, t *testing.T, connect Connect) {
	admin, gateways := connect(), []store.Store{connect(), connect()}
	v := Activate(ctx, admin, "v0")
	for round := range 12 {
		var sets [6][]store.Request
		var answers [len(sets)][]store.Status
		var wg sync.WaitGroup
		for i := range sets {
			contested := Request(round, v)
			contested.Header.Fingerprint[0] = byte(i)
			sets[i] = slices.Insert(Rows([]int{round, i}, 20, v), 10, contested)
			wg.Go(func() {
				var err error
				if answers[i], err = acceptAllPatiently(ctx, gateways[i%2], sets[i], v); !errors.Is(err, store.ErrSwitched) {
					check(err)
				}
			})
		}
		next, winners := v, 0
		if round%2 == 1 {
			next = Activate(ctx, admin, fmt.Sprint("v", round))
		}
		wg.Wait()
		for i, set := range sets {
			want := 0
			if answers[i] != nil && answers[i][0].Known() {
				want, winners = len(set), winners+1
			}
			if got := recorded(ctx, admin, set); got != want {
				t.Errorf("round %d: %d requests of set %d were recorded, and its answer says %d", round, got, i, want)
			}
		}
		if winners > 1 || winners == 0 && next == v {
			t.Errorf("round %d has %d winners", round, winners)
		}
		v = next
	}
}

func theLargestSetsFit(ctx context.Context, t *testing.T, connect Connect) {
	c := connect()
	v := Activate(ctx, c, "v1")
	largest := func(id int) []store.Request {
		rs := Rows(fmt.Sprint(strings.Repeat("a", 116), id), store.MaxTogether, v)
		for i := range rs {
			rs[i].Codes = make([]byte, store.MaxCodesTogether/store.MaxTogether)
		}
		return rs
	}
	tooLarge := largest(0)
	tooLarge[0].Codes = append(tooLarge[0].Codes, 0)
	for _, set := range [][]store.Request{nil, tooLarge, Rows("a", store.MaxTogether+1, v), {Request(1, v), Request(1, v)}} {
		if _, err := c.AcceptAll(ctx, set, v); !errors.Is(err, store.ErrInvalid) {
			t.Errorf("a set of %d: %v", len(set), err)
		}
	}

	// They may share their commits with other calls.
	var wg sync.WaitGroup
	for i, set := range [][]store.Request{Rows("a", 255, v), largest(1), Rows("b", 255, v), Rows("c", store.MaxTogether, v)} {
		wg.Go(func() {
			if _, err := acceptAllPatiently(ctx, c, set, v); err != nil || recorded(ctx, c, set) != len(set) {
				t.Errorf("set %d was not recorded: %v", i, err)
			}
		})
	}
	wg.Wait()
}
