package server_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/copies"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/peers"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

// accepted opens the requests of some segments.
func (d *drill) accepted(label string, segments, rows int) (work []store.Finish) {
	requests := storetest.Rows(label, segments*rows, d.version)
	for set := range slices.Chunk(requests, store.MaxTogether) {
		must(d.client.AcceptAll(d.ctx, set, d.version))
	}
	for batch := range slices.Chunk(requests, rows) {
		work = append(work, results(payload(rows), batch...))
	}
	return work
}

// Each harm comes while chains of two schedulers are on their way between distant stores. A store then loses its disk.
func TestAHarmInTheMiddleOfAChain(t *testing.T) {
	t.Parallel()
	const ofSix = "of six, the leader's region is cut off and a follower loses its disk"
	for name, harm := range map[string]func(d *drill, leader int){
		"the leader loses its disk": func(d *drill, leader int) { d.wipe(leader); d.start(leader) },
		"a follower loses its disk": func(d *drill, leader int) { d.wipe((leader + 1) % 3); d.start((leader + 1) % 3) },
		"the leader is cut off":     func(d *drill, leader int) { d.cutOff(leader); time.Sleep(3 * time.Second); d.reconnect(leader) },
		"all stores crash":          func(d *drill, _ int) { d.kill(d.all()...); d.start(d.all()...) },
		ofSix: func(d *drill, leader int) {
			d.cutOff(leader)
			d.cutOff((leader + 3) % 6)
			d.wipe((leader + 1) % 6)
			d.start((leader + 1) % 6)
			d.await("the four have recovered", func(h store.Health) bool { return h.Stores[(leader+1)%6].Quorum })
			d.network.cut.Clear()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := layOut(t, map[bool]int{false: 3, true: 6}[name == ofSix]).wire().begin()
			work, leader := d.accepted("a", 60, 3), d.leader()
			d.network.roundTrip.Store(int64(70 * time.Millisecond))
			credentials := must(rpc.LoadCredentials(d.config("gateway-1")))
			var finishing sync.WaitGroup
			var reported sync.Map
			for scheduler := range 2 {
				for i, f := range work[scheduler*len(work)/3:][:2*len(work)/3] {
					f.Payload = fmt.Append(f.Payload, scheduler)
					finishing.Go(func() {
						time.Sleep(time.Duration(i) * 20 * time.Millisecond)
						number, err := builtin.FinishCall.Call(d.ctx, credentials, credentials.Stores()[(leader+scheduler)%3], &f)
						if err != nil {
							number = new(must(d.client.Finish(d.ctx, f)))
						}
						reported.Store(string(f.Payload), *number)
					})
				}
			}
			must(d.client.WaitHead(d.ctx, 0))
			harm(d, leader)
			finishing.Wait()
			d.network.roundTrip.Store(0)
			d.awaitRedundant()
			d.wipe(d.leader())

			if decided := storetest.DecidedOnce(d.ctx, t, d.client); len(decided) != 3*len(work) {
				t.Errorf("%d of %d requests have outcomes", len(decided), 3*len(work))
			}
			for payload, number := range reported.Range {
				if number := number.(uint64); number > 0 && string(must(d.client.Segment(d.ctx, number)).Payload) != payload {
					t.Errorf("segment %d is not the one that was reported as stored", number)
				}
			}
		})
	}
}

// A store that has not heard of an acceptance must not call its outcome invalid.
func TestAStoreThatIsBehindTakesASegment(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).wire().begin()
	behind := (d.leader() + 1) % 3
	credentials := must(rpc.LoadCredentials(d.config("gateway-1")))
	d.network.roundTrip.Store(int64(300 * time.Millisecond))
	for i := range 3 {
		r := request(fmt.Sprint(i), d.version)
		// The leader answers as it commits, and a follower hears of that half a round trip later.
		must(builtin.AcceptCall.Call(d.ctx, credentials, credentials.Stores()[d.leader()], &[]builtin.Submission{{Request: r, Since: d.version.Since}}))
		if _, err := builtin.FinishCall.Call(d.ctx, credentials, credentials.Stores()[behind], new(results("proof", r))); errors.Is(err, store.ErrInvalid) {
			t.Fatal(err)
		}
	}
}

// A crash has left every store a chain of three copies that was never committed. A child among them is no evidence for its parent.
func TestAnAbandonedChainIsNoPartOfTheLog(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	d.decide("kept", "proof")
	_, head := d.segment(1).Encode()
	credentials := must(rpc.LoadCredentials(d.config("store-1")))
	asStore := must(peers.Open(d.config("store-1"), credentials))
	var open []store.Request
	for i := range 3 {
		r := request(fmt.Sprint(i), d.version)
		r.Header.Key.Tenant = "leaver"
		must(d.client.Accept(d.ctx, r, d.version))
		f := results("abandoned", r)
		f.Incarnation, f.Period, f.Sections = must(d.client.Incarnation(d.ctx)), store.Period{Time: 1 << 40}, [][]byte{bytes.Repeat([]byte("leaver's rows"), 5)}
		var data []byte
		data, head = must(f.Segment(head, time.Time{}, []store.Status{{State: store.Open, Header: r.Header}})).Encode()
		for _, peer := range credentials.Stores() {
			must(copies.StageCall.Call(d.ctx, asStore, peer, &copies.Staging{Number: head.Number, Data: data}))
		}
		open = append(open, r)
	}
	expectOpen := func(after string) {
		t.Helper()
		d.awaitRedundant()
		d.expect("kept", "proof")
		for _, r := range open {
			if status := must(d.client.Read(d.ctx, r.Header.Key)); status.State != store.Open || must(d.client.Head(d.ctx)) != 1 {
				t.Fatalf("after %s, a request of the abandoned chain has the status %+v", after, status)
			}
		}
	}
	d.kill(d.all()...)
	for i := range d.nodes {
		if f := d.fsck(i, archive.Inventory{}); len(f.Problems)+len(f.Lacks) > 0 || f.Results > 1 {
			t.Errorf("fsck finds %+v", f)
		}
	}
	d.start(d.all()...)
	expectOpen("a restart")
	backup := d.newBackup()
	if hasText("abandoned", backup) || !d.soundBackup(backup) {
		t.Error("the backup has the abandoned chain, or is unsound")
	}
	d.kill(d.all()...)
	d.start(0, 1)
	d.goOn("store-3")
	d.start(2)
	expectOpen("a go-on")

	folders := []string{d.nodes[0].Data, d.nodes[1].Data, d.nodes[2].Data}
	if !hasText("leaver's rows", folders...) {
		t.Fatal("the test has lost its abandoned chain")
	}
	d.setKeyring(1, "", store.Disposal{Erased: []string{"leaver"}})
	eventually(t, "an erasure has reached the abandoned chain", func() bool { return !hasText("leaver's rows", folders...) })
}

// BenchmarkDistantSegments stores segments of 50 results on three stores that are equally far apart. The caller is beside the store that it calls.
func BenchmarkDistantSegments(b *testing.B) {
	const alone, together, rows = 10, 160, 50
	d := layOut(b, 3).wire().begin()
	credentials := must(rpc.LoadCredentials(d.config("gateway-1")))
	for _, roundTrip := range []time.Duration{0, 30 * time.Millisecond, 70 * time.Millisecond} {
		for offset, called := range []string{"leader", "follower"} {
			b.Run(fmt.Sprint(roundTrip, "/", called), func(b *testing.B) {
				d.network.roundTrip.Store(0)
				work, peer := d.accepted(rand.Text(), alone+together, rows), credentials.Stores()[(d.leader()+offset)%3]
				d.network.roundTrip.Store(int64(roundTrip))
				finish := func(f store.Finish) { must(builtin.FinishCall.Call(d.ctx, credentials, peer, &f)) }
				var took []time.Duration
				for _, f := range work[:alone] {
					took = append(took, process.Time(func() { finish(f) }))
				}
				slices.Sort(took)
				b.ReportMetric(float64(took[alone/2].Milliseconds()), "ms-alone")
				began := time.Now()
				var finishing sync.WaitGroup
				for share := range slices.Chunk(work[alone:], together/16) {
					finishing.Go(func() {
						for _, f := range share {
							finish(f)
						}
					})
				}
				finishing.Wait()
				b.ReportMetric(together/time.Since(began).Seconds(), "segments/s")
			})
		}
	}
}
