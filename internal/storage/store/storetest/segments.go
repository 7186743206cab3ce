package storetest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"sync"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/sliceproof/sliceproof/internal/base/sparse"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

func aSegmentDecidesOnlyWhatIsOpen(ctx context.Context, t *testing.T, connect Connect) {
	c := connect()
	var rs []store.Request
	for _, label := range []string{"v1", "v2", "v3"} {
		v := Activate(ctx, c, label)
		rs = append(rs, Request(label, v))
		must(c.Accept(ctx, rs[len(rs)-1], v))
		check(c.RecordBatch(ctx, store.Batch{ID: label, Members: []store.Key{rs[len(rs)-1].Header.Key}}))
	}
	must(c.Finish(ctx, Results("first", rs[1])))
	f := Results("a stack", rs...)
	f.Batches, f.Seed, f.Seal = []string{"v1", "v2", "v3"}, store.Digest{1}, store.Digest{2}
	for i := range f.Outcomes {
		f.Outcomes[i].Leaf[0] = byte(i)
	}
	s := must(c.Segment(ctx, must(c.Finish(ctx, f))))
	if !Decides(s, rs[0]) || Decides(s, rs[1]) || !Decides(s, rs[2]) || must(c.Read(ctx, rs[1].Header.Key)).Segment != 1 {
		t.Errorf("the segment decides %+v", s.Outcomes)
	}
	owner := sparse.Owner(rs[0].Header.Key.Tenant)
	if s.Seal != f.Seal || s.Root != sparse.New(f.Seed, []store.Digest{tlog.NodeHash(tlog.Hash{0}, owner), tlog.NodeHash(tlog.Hash{2}, owner)}).Root() {
		t.Error("its entry is not that of its seal and its two outcomes")
	}
	if left := must(store.Listing(ctx, c)).Batches; len(left) > 0 {
		t.Errorf("these batches are still recorded: %+v", left)
	}
	notices := [][]byte{[]byte("a notice")}
	if s := must(c.Segment(ctx, must(c.Finish(ctx, store.Finish{Notices: notices})))); !reflect.DeepEqual(s.Notices, notices) {
		t.Errorf("a segment with no outcome has the notices %q", s.Notices)
	}
}

// Two schedulers each have many segments on their way, and each segment shares a request with the next.
func segmentsStoredAtOnceDecideEachRequestOnce(ctx context.Context, t *testing.T, connect Connect) {
	c := connect()
	v := Activate(ctx, c, "v1")
	requests := Rows("a", 81, v)
	must(c.AcceptAll(ctx, requests, v))
	var finishing sync.WaitGroup
	var reported sync.Map
	for scheduler, c := range []store.Store{c, connect()} {
		for first := 0; first+3 <= len(requests); first += 2 {
			finishing.Go(func() {
				payload := fmt.Sprint(scheduler, " ", first)
				reported.Store(payload, must(c.Finish(ctx, Results(payload, requests[first:first+3]...))))
			})
		}
	}
	finishing.Wait()
	decidedIn := DecidedOnce(ctx, t, c)
	for _, r := range requests {
		if status := must(c.Read(ctx, r.Header.Key)); status.State != store.Decided || status.Segment != decidedIn[r.Header.Key] {
			t.Errorf("%v has the status %+v, and an outcome in segment %d", r.Header.Key, status, decidedIn[r.Header.Key])
		}
	}
	for payload, number := range reported.Range {
		if number := number.(uint64); number > 0 && string(must(c.Segment(ctx, number)).Payload) != payload {
			t.Errorf("segment %d is not the one for which Finish returned that number", number)
		}
	}
}

// DecidedOnce reads the whole log, and returns the segment that decides each lone request. It fails the test if a segment
// does not follow its parent, or decides a request again.
func DecidedOnce(ctx context.Context, t testing.TB, c store.Store) map[store.Key]uint64 {
	decidedIn := map[store.Key]uint64{}
	var parent store.Head
	for last := must(c.Head(ctx)); parent.Number < last; {
		s := must(c.Segment(ctx, parent.Number+1))
		if s.Parent != parent.Hash {
			t.Errorf("segment %d does not follow segment %d", s.Number, parent.Number)
		}
		for _, key := range store.Keys(s.Outcomes) {
			if earlier := decidedIn[key]; earlier > 0 {
				t.Errorf("segments %d and %d both decide %v", earlier, s.Number, key)
			}
			decidedIn[key] = s.Number
		}
		_, parent = s.Encode()
	}
	return decidedIn
}

func headingsFindAPeriod(ctx context.Context, t *testing.T, connect Connect) {
	c, noon := connect(), time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
	hours := []time.Duration{0, 2, 2, 4}
	for _, hour := range hours {
		must(c.Finish(ctx, store.Finish{Notices: [][]byte{{1}}, Time: noon.Add(hour * time.Hour)}))
	}
	for i, h := range must(c.Headings(ctx, 2, 3)) {
		if _, head := must(c.Segment(ctx, uint64(i+2))).Encode(); h.Head() != head {
			t.Errorf("segment %d has the heading %+v", i+2, h)
		}
	}
	for hour, want := range map[time.Duration]uint64{-1: 1, 0: 1, 1: 2, 2: 2, 3: 4, 5: 5} {
		if got := must(store.FirstAt(ctx, c, uint64(len(hours)), noon.Add(hour*time.Hour))); got != want {
			t.Errorf("hour %d begins at segment %d, and not %d", hour, got, want)
		}
	}
	if _, err := c.Headings(ctx, 1, store.MaxHeadings+1); !errors.Is(err, store.ErrInvalid) {
		t.Errorf("too many headings: %v", err)
	}
}

func aKeyringHasOneSuccessor(ctx context.Context, t *testing.T, connect Connect) {
	current := must(connect().Keyring(ctx, store.Keyring{}))
	for serial := range uint64(2) {
		answers := make([]store.Keyring, 4)
		var rivals sync.WaitGroup
		for i := range answers {
			next, c := store.Keyring{ID: cmp.Or(current.ID, uint64(i+1)), Serial: serial + 1, Wrapped: []byte{byte(i)}}, connect()
			rivals.Go(func() { answers[i] = must(c.Keyring(ctx, next)) })
		}
		rivals.Wait()
		current = must(connect().Keyring(ctx, store.Keyring{ID: 99, Serial: 99}))
		for _, answer := range answers {
			if !reflect.DeepEqual(answer, current) || current.Serial != serial+1 {
				t.Errorf("one caller has %+v, and a later one %+v", answer, current)
			}
		}
	}
}
