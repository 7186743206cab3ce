package openset

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/store"
)

// Keys are recorded again and again, decided, pruned and thinned at random. A Set that
// saw it all, and one made from only what is left, must agree with a ledger that forgets nothing.
func TestPruningChangesNoAnswer(t *testing.T) {
	type stored struct {
		name     string
		revision int64
		requests []store.Request
	}
	const keys = 24
	key := func(i int) store.Key { return store.Key{ID: fmt.Sprint(i)} }
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 0))
		first, decided := map[store.Key]time.Time{}, map[store.Key]bool{}
		live, etcd := New(), []stored(nil)
		appendTo := func(s *Set, b stored) {
			var undecided []Record
			for _, r := range b.requests {
				if !decided[r.Header.Key] {
					undecided = append(undecided, Record{r.Header, r.Accepted})
				}
			}
			s.Append(b.name, b.revision, len(b.requests), undecided)
		}
		for revision := int64(1); revision < 80; revision++ {
			switch k := key(rng.IntN(keys)); rng.IntN(4) {
			case 0:
				b := stored{name: fmt.Sprint(revision), revision: revision}
				for _, i := range rng.Perm(keys)[:1+rng.IntN(4)] {
					r := store.Request{Header: store.Header{Key: key(i)}, Accepted: time.Unix(revision, 0)}
					if b.requests = append(b.requests, r); first[key(i)].IsZero() {
						first[key(i)] = r.Accepted
					}
				}
				etcd = append(etcd, b)
				appendTo(live, b)
			case 1, 2:
				decided[k] = !first[k].IsZero()
				live.Decide([]store.Key{k})
			case 3:
				if len(etcd) == 0 {
					continue
				}
				i := rng.IntN(len(etcd))
				b := live.After(etcd[i].revision - 1)[0]
				if etcd[i].requests = live.OpenIn(b, etcd[i].requests); len(etcd[i].requests) != b.Open {
					t.Fatalf("seed %d: %+v has %d open", seed, b, len(etcd[i].requests))
				}
				if live.Shrink(b.Name, b.Open); b.Spent() {
					etcd = slices.Delete(etcd, i, i+1)
				}
			}

			loaded := New()
			for _, b := range etcd {
				appendTo(loaded, b)
			}
			var oldest time.Time
			for i := range keys {
				var want store.Status
				if k := key(i); !first[k].IsZero() && !decided[k] {
					want = store.Status{State: store.Open, Header: store.Header{Key: k}, Accepted: first[k]}
					if oldest.IsZero() || first[k].Before(oldest) {
						oldest = first[k]
					}
				}
				if live.Status(key(i)) != want || loaded.Status(key(i)) != want {
					t.Fatalf("seed %d, revision %d: key %d is %v, or loaded %v, not %v", seed, revision, i, live.Status(key(i)), loaded.Status(key(i)), want)
				}
			}
			if got, ok := live.Oldest(); ok == oldest.IsZero() || ok && !got.Equal(oldest) {
				t.Fatalf("seed %d: the oldest is of %v, not %v", seed, got, oldest)
			}
			if !slices.Equal(live.After(0), loaded.After(0)) {
				t.Fatalf("seed %d: bundles %v, or loaded %v", seed, live.After(0), loaded.After(0))
			}
		}
	}
}
