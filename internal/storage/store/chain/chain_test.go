package chain

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// A model is a storage that does no more than invariant 3. All requests have been accepted, and an expiry frees those that are decided.
type model struct {
	t  *testing.T
	mu sync.Mutex
	// log has the head and the time after each segment, beginning with none.
	log       []Base
	decidedIn map[store.Key]uint64
	expired   uint64
}

func newModel(t *testing.T) *model {
	return &model{t: t, log: []Base{{}}, decidedIn: map[store.Key]uint64{}}
}

func finish(payload string, ids ...int) *store.Finish {
	f := &store.Finish{Payload: []byte(payload), Time: time.Now()}
	for _, id := range ids {
		f.Outcomes = append(f.Outcomes, store.Outcome{Header: store.Header{Key: store.Key{Tenant: "t", ID: fmt.Sprint(id)}}})
	}
	return f
}

func bodyHash(f *store.Finish) store.Digest {
	body, _ := f.Body() // which is small
	return store.BodyHash(body)
}

func (m *model) read(f *store.Finish) Base {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.base(f)
}

func (m *model) base(f *store.Finish) Base {
	base := m.log[len(m.log)-1]
	for _, o := range f.Outcomes {
		status := store.Status{State: store.Open, Header: o.Header}
		if m.decidedIn[o.Header.Key] > m.expired { // or else its ID has been used again
			status.State = store.Decided
		}
		base.Statuses = append(base.Statuses, status)
	}
	return base
}

// commit fails the test unless a link that it takes is just the segment that f would make with no chain.
func (m *model) commit(f *store.Finish, l *Link) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	base := m.base(f)
	if base.Head.Hash != l.Segment.Parent {
		return false
	}
	if alone, err := f.Segment(base.Head, base.Time, base.Statuses); alone == nil {
		m.t.Errorf("segment %d should not exist: %v", l.Head.Number, err)
	} else if header, _ := alone.Header(bodyHash(f)); !bytes.Equal(header, l.Header) {
		m.t.Errorf("segment %d decides %v at %v, and should decide %v at %v", l.Head.Number, store.Keys(l.Segment.Outcomes), l.Segment.Time, store.Keys(alone.Outcomes), alone.Time)
	}
	for _, o := range l.Segment.Outcomes {
		m.decidedIn[o.Header.Key] = l.Head.Number
	}
	m.log, m.expired = append(m.log, Base{Head: l.Head, Time: l.Segment.Time}), max(m.expired, f.Expiry.Segment)
	return true
}

// store is a caller of the chain, with a pause at each step. Its commits may fail, overtake each other, or be applied after it has given up.
func (m *model) store(c *Chain, f *store.Finish, pause func(), fails func() bool) {
	ctx := context.Background()
	for {
		link, err := c.Add(ctx, f, bodyHash(f), func() (Base, error) {
			defer pause()
			return m.read(f), nil
		})
		if link == nil {
			if err != nil {
				m.t.Error(err)
			}
			return
		}
		if pause(); fails() || link.AwaitTurn(ctx) != nil {
			link.End(false)
			continue
		}
		link.PassTurn()
		if fails() {
			go func() { pause(); pause(); m.commit(f, link) }()
			link.End(false)
			continue
		}
		pause()
		committed := m.commit(f, link)
		pause()
		if link.End(committed); committed {
			return
		}
	}
}

func TestEveryCommittedLinkIsTheSegmentThatWouldBeMadeAlone(t *testing.T) {
	for seed := range uint64(1000) {
		synctest.Test(t, func(t *testing.T) {
			var mu sync.Mutex
			source := rand.New(rand.NewPCG(seed, 0))
			random := func(n int) int { mu.Lock(); defer mu.Unlock(); return source.IntN(n) }
			pause := func() { time.Sleep(time.Duration(random(30_000)) * time.Microsecond) }
			m, chains, requests, failEvery := newModel(t), make([]Chain, 1+random(2)), 4<<random(6), 5<<random(6)
			var storing sync.WaitGroup
			var wanted []store.Outcome
			for i := range 24 {
				f := finish(fmt.Sprint(i), random(requests), random(requests))
				f.Time = f.Time.Add(time.Duration(random(100)) * time.Millisecond)
				if random(12) == 0 {
					f.Notices, f.Expiry.Segment = [][]byte{{1}}, m.read(f).Head.Number
				}
				c := &chains[random(len(chains))]
				storing.Go(func() { m.store(c, f, pause, func() bool { return random(failEvery) == 0 }) })
				wanted = append(wanted, f.Outcomes...)
				time.Sleep(time.Duration(random(20)) * time.Millisecond)
			}
			storing.Wait()
			time.Sleep(time.Second)
			if slices.ContainsFunc(wanted, func(o store.Outcome) bool { return m.decidedIn[o.Header.Key] == 0 }) {
				t.Error("a request has no outcome")
			}
		})
		if t.Failed() {
			t.Fatal("with the seed", seed)
		}
	}
}

func TestSegmentsOverlap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, c := newModel(t), new(Chain)
		add := func(id int) (*store.Finish, *Link) {
			f := finish("", id)
			link, _ := c.Add(t.Context(), f, bodyHash(f), func() (Base, error) { return m.read(f), nil })
			return f, link
		}
		var finishes []*store.Finish
		var links []*Link
		for id := range MaxOpen { // none of which waits for a commit
			f, link := add(id)
			finishes, links = append(finishes, f), append(links, link)
		}
		extra := make(chan *Link, 1)
		go func() { _, link := add(MaxOpen); extra <- link }()
		if synctest.Wait(); len(extra) > 0 {
			t.Error("the chain has no bound")
		}
		links[0].End(m.commit(finishes[0], links[0]))
		if link := <-extra; link.Head.Number != MaxOpen+1 {
			t.Errorf("the next link is segment %d", link.Head.Number)
		}
		links[1].End(false)
		if err := links[2].AwaitTurn(t.Context()); !errors.Is(err, ErrBroken) {
			t.Errorf("a link whose parent has failed gets its turn with %v", err)
		}
		if _, link := add(1); link.Head.Number != 2 {
			t.Errorf("the link that replaces segment 2 is segment %d", link.Head.Number)
		}
	})
}

func TestAFilingOverlapsWithResultsAndNotWithAnotherFiling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, c := newModel(t), new(Chain)
		add := func(f *store.Finish) <-chan *Link {
			added := make(chan *Link, 1)
			go func() {
				link, _ := c.Add(t.Context(), f, bodyHash(f), func() (Base, error) { return m.read(f), nil })
				added <- link
			}()
			synctest.Wait()
			return added
		}
		filing := func() *store.Finish {
			return &store.Finish{Filed: make([]store.JobStatus, 1), Period: store.Period{Time: math.MaxInt64}}
		}
		for i, f := range []*store.Finish{finish("", 1), filing(), finish("", 2)} {
			if len(add(f)) == 0 {
				t.Errorf("segment %d waits for a commit", i+1)
			}
		}
		if len(add(filing())) > 0 {
			t.Error("a filing was made from the records before another")
		}
	})
}

// A large segment may take longer to hash than the chain remembers. It must neither lose its place for that, nor make the others lose theirs.
func TestABaseThatTheChainHasForgottenIsReadAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, c, large, reads := newModel(t), new(Chain), finish("", -1), 0
		link, _ := c.Add(t.Context(), large, bodyHash(large), func() (Base, error) {
			base := m.read(large)
			for id := 0; id < 3*MaxOpen && reads == 0; id++ {
				m.store(c, finish("", id), func() {}, func() bool { return false })
			}
			reads++
			return base, nil
		})
		if !m.commit(large, link) {
			t.Errorf("the large segment was placed as segment %d", link.Head.Number)
		}
	})
}

func TestAChainFollowsALogThatHasGoneBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := new(Chain)
		for range 2 {
			m := newModel(t)
			for id := range 3 {
				m.store(c, finish("", id), func() {}, func() bool { return false })
			}
			if len(m.decidedIn) != 3 {
				t.Errorf("the log decides %v", m.decidedIn)
			}
		}
	})
}
