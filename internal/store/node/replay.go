package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	etcd "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/openset"
	"github.com/sliceproof/sliceproof/internal/store/replica"
)

// replay keeps the view up with this store's copy of etcd. It alone changes the view,
// and so reads it with no lock.
func (v *view) replay(ctx context.Context, s *replica.Server) {
	complaint := ""
	for ok := true; ok; ok = cluster.Sleep(ctx, 100*time.Millisecond) {
		err := v.load(ctx, s)
		if err == nil {
			err = v.watch(ctx, s)
		}
		if errors.Is(err, mvcc.ErrCompacted) {
			v.keeper.n.log.Info("fell behind etcd's history, and will read the open requests again")
		} else if ctx.Err() == nil && err.Error() != complaint {
			complaint = err.Error()
			v.keeper.n.log.Warn("can't keep up with the open requests", "error", err)
		}
	}
}

// watch applies every change. It takes in all keys, so that it hears of every revision.
func (v *view) watch(ctx context.Context, s *replica.Server) error {
	stream := s.Local().NewWatchStream()
	defer stream.Close()
	if _, err := stream.Watch(ctx, 1, []byte{0}, []byte{0xff}, v.revision+1); err != nil {
		return err
	}
	for {
		select {
		case news := <-stream.Chan():
			if news.CompactRevision != 0 {
				return mvcc.ErrCompacted
			}
			// The view is never ahead of the keys: a bundle that it has and etcd lacks has been pruned.
			if err := s.AwaitReadable(ctx, news.Revision); err != nil {
				return err
			}
			for i, event := range news.Events {
				if err := v.apply(ctx, event); err != nil {
					return err
				}
				if last := i+1 == len(news.Events); last || news.Events[i+1].Kv.ModRevision != event.Kv.ModRevision {
					v.reach(event.Kv.ModRevision)
				}
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (v *view) apply(ctx context.Context, event *mvccpb.Event) error {
	kv := event.Kv
	switch name := string(kv.Key); {
	case name == headKey:
		head, _, err := decode[store.Head](kv)
		if err != nil {
			return err
		}
		return v.advance(ctx, head)
	case !strings.HasPrefix(name, bundlePrefix):
		return nil
	case event.Type == mvccpb.Event_DELETE:
		v.change(func() { v.set.Shrink(name, 0) })
		return nil
	}
	a, err := parseArrival(kv)
	if err != nil {
		return err
	}
	if kv.ModRevision != kv.CreateRevision {
		v.change(func() { v.set.Shrink(a.name, a.size) })
		return nil
	}
	if err := v.sift(ctx, a); err != nil {
		return err
	}
	v.change(func() { v.set.Append(a.name, a.revision, a.size, a.Requests) })
	return nil
}

func (v *view) change(f func()) {
	v.mu.Lock()
	defer v.mu.Unlock()
	f()
}

func (v *view) reach(revision int64) {
	v.change(func() {
		close(v.changed)
		v.revision, v.changed = revision, make(chan struct{})
	})
}

// advance takes out the requests that the segments up to head decide.
func (v *view) advance(ctx context.Context, head store.Head) error {
	if head.Number <= v.head.Number {
		return nil
	}
	if err := v.keeper.await(ctx, head); err != nil {
		return err
	}
	var decided []store.Key
	// With nothing open, as at the start, the segments need not be read.
	for number := v.head.Number + 1; number <= head.Number && v.set.Len() > 0; number++ {
		keys, err := v.keeper.n.decidedBy(number)
		if err != nil {
			return err
		}
		if number < head.Number { // there may be many, and most of them old
			keys = slices.DeleteFunc(keys, func(key store.Key) bool { return v.set.Status(key).State != store.Open })
		}
		decided = append(decided, keys...)
	}
	v.change(func() { v.set.Decide(decided); v.head = head })
	return nil
}

// An arrival is a bundle on its way into the set.
type arrival struct {
	bundle[openset.Record]
	name     string
	revision int64
	size     int
}

func parseArrival(kv *mvccpb.KeyValue) (*arrival, error) {
	content, _, err := decode[bundle[openset.Record]](kv)
	if err != nil || len(content.Requests) == 0 {
		return nil, fmt.Errorf("%s is no bundle of requests: %v", kv.Key, err)
	}
	return &arrival{content, string(kv.Key), kv.CreateRevision, len(content.Requests)}, nil
}

// sift drops the records of requests that were decided by the view's head. Mostly
// the store that wrote the bundle has looked as far, and the others are spared it.
func (v *view) sift(ctx context.Context, a *arrival) error {
	if a.Checked >= v.head.Number {
		return nil
	}
	keys := make([]store.Key, len(a.Requests))
	for i, r := range a.Requests {
		keys[i] = r.Header.Key
	}
	outcomes, _, err := v.keeper.lookup(ctx, keys, v.head)
	if err != nil {
		return err
	}
	undecided := a.Requests[:0]
	for i, o := range outcomes {
		if o.State != store.Decided || o.Segment > v.head.Number {
			undecided = append(undecided, a.Requests[i])
		}
	}
	a.Requests = undecided
	return nil
}

// load brings the view up to the present without etcd's history: at the start, or
// when that has been compacted. It skips what the view has, so it gains on any backlog.
func (v *view) load(ctx context.Context, s *replica.Server) error {
	revision := s.Local().Rev()
	gone := map[string]bool{}
	for _, b := range v.set.After(0) {
		gone[b.Name] = true
	}
	// When an incarnation begins the head may fall, and its numbers be used again.
	marks, err := localGet(ctx, s, incarnationKey)
	if err != nil {
		return err
	}
	var arrivals []*arrival
	for from, end := bundlePrefix, etcd.GetPrefixRangeEnd(bundlePrefix); ; {
		page, err := s.Local().Range(ctx, []byte(from), []byte(end), mvcc.RangeOptions{Limit: 16})
		if err != nil {
			return err
		}
		if len(page.KVs) == 0 {
			break
		}
		for _, kv := range page.KVs {
			from = string(kv.Key) + "\x00"
			delete(gone, string(kv.Key))
			if v.revision < kv.CreateRevision && kv.CreateRevision <= revision {
				a, err := parseArrival(kv)
				if err != nil {
					return err
				}
				if len(marks) > 0 && a.revision < marks[0].ModRevision {
					a.Checked = 0
				}
				arrivals = append(arrivals, a)
			}
		}
	}

	// The head comes last, so that it decides whatever was pruned during the scan.
	heads, err := localGet(ctx, s, headKey)
	if err != nil {
		return err
	}
	head, _, err := decode[store.Head](heads...)
	if err != nil {
		return err
	}
	if err := v.advance(ctx, head); err != nil {
		return err
	}
	var sifting errgroup.Group
	sifting.SetLimit(runtime.GOMAXPROCS(0))
	for _, a := range arrivals {
		sifting.Go(func() error { return v.sift(ctx, a) })
	}
	if err := sifting.Wait(); err != nil {
		return err
	}
	slices.SortFunc(arrivals, func(a, b *arrival) int { return cmp.Compare(a.revision, b.revision) })
	v.change(func() {
		for name := range gone {
			v.set.Shrink(name, 0)
		}
		for _, a := range arrivals {
			v.set.Append(a.name, a.revision, a.size, a.Requests)
			a.Requests = nil
		}
	})
	v.reach(revision)
	return nil
}
