package server_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/copies"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/peers"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

// finishAt asks one store, once.
func (d *drill) finishAt(ctx context.Context, i int, f store.Finish) (uint64, error) {
	credentials := must(rpc.LoadCredentials(d.config("gateway-1")))
	defer credentials.Close()
	number, err := builtin.FinishCall.Call(ctx, credentials, credentials.Stores()[i], &f)
	if err != nil {
		return 0, err
	}
	return *number, nil
}

func TestASmallSegmentPassesALargeOneThatIsBeingCopied(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).wire().begin()
	work, leader := d.accepted("a", 2, 1), d.leader()
	work[0].Payload, work[1].Payload = noise(4<<20), []byte("small")
	d.network.narrow.Store(true)
	large := make(chan error, 1)
	go func() { _, err := d.finishAt(d.ctx, leader, work[0]); large <- err }()
	eventually(t, "the large body is on its way", d.network.stalled.Load)
	if number, err := d.finishAt(d.ctx, leader, work[1]); number != 1 || len(large) > 0 {
		t.Errorf("the small segment waited for the large one, and is segment %d: %v", number, err)
	}
	d.network.narrow.Store(false)
	if <-large != nil { // since the stall may have outlasted the connection
		must(d.client.Finish(d.ctx, work[0]))
	}
	if !bytes.Equal(d.segment(2).Payload, work[0].Payload) {
		t.Error("the large segment is not the second")
	}
}

// A body that has been sent ahead is only in memory, and is used once.
func TestAHeaderCountsOnlyOnceTheWholeSegmentIsOnDisk(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1).begin()
	f := d.accepted("a", 1, 1)[0]
	body := must(f.Body())
	header, head := must(f.Segment(store.Head{}, time.Time{}, []store.Status{{State: store.Open, Header: f.Outcomes[0].Header}})).Header(store.BodyHash(body))
	credentials := must(rpc.LoadCredentials(d.config("store-1")))
	asStore, peer := must(peers.Open(d.config("store-1"), credentials)), credentials.Stores()[0]
	stage := func(sentAhead []byte) error {
		must(copies.AheadCall.Call(d.ctx, asStore, peer, &sentAhead))
		_, err := copies.StageCall.Call(d.ctx, asStore, peer, &copies.Staging{Number: 1, Data: header, BodyAhead: true})
		return err
	}
	if err := stage(must(new(results("another")).Body())); !errors.Is(err, &rpc.Error{Code: "no-body"}) {
		t.Errorf("a header with no body is answered with %v", err)
	}
	check(stage(body))
	d.kill(0)
	d.start(0)
	d.awaitRedundant()
	if held := must(copies.FetchCall.Call(d.ctx, asStore, peer, &head)); !held.Is(head) {
		t.Error("the store has no copy of the segment that it acknowledged")
	}
}

// Two stores' segments take each other's places. Each is then staged again, after its body in the others' memory has been used up.
func TestALargeSegmentThatLosesItsPlaceIsSentAgain(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).wire().begin()
	work := d.accepted("a", 8, 1)
	d.network.roundTrip.Store(int64(50 * time.Millisecond))
	var finishing sync.WaitGroup
	for i, f := range work {
		f.Payload = noise(300 << 10)
		finishing.Go(func() {
			number, err := d.finishAt(d.ctx, i%2, f)
			if strings.Contains(fmt.Sprint(err), "sent ahead") {
				t.Error(err)
			} else if err != nil { // as after an election
				number = must(d.client.Finish(d.ctx, f))
			}
			if number > 0 && !bytes.Equal(d.segment(number).Payload, f.Payload) {
				t.Errorf("segment %d is not the one that was reported as stored", number)
			}
		})
	}
	finishing.Wait()
	if decided := storetest.DecidedOnce(d.ctx, t, d.client); len(decided) != len(work) {
		t.Errorf("%d of %d requests have outcomes", len(decided), len(work))
	}
}

// The other stores' files of the piece are pipes, so their answers never come. A search lasts a minute.
func TestAMissingPieceHoldsUpNoSegment(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	must(d.client.AcceptJob(d.ctx, storetest.Upload(d.ctx, d.client, "night", d.version, 1), d.version))
	f := d.accepted("a", 1, 1)[0]
	d.awaitRedundant()
	d.stop(2)
	check(os.Remove(d.files(2, pieceFiles)[0]))
	pipes := []string{d.files(0, pieceFiles)[0], d.files(1, pieceFiles)[0]}
	for _, path := range pipes {
		draft := filepath.Join(t.TempDir(), "pipe")
		check(errors.Join(syscall.Mkfifo(draft, 0o600), os.Rename(draft, path)))
	}
	started := time.Now()
	d.start(2)
	for _, path := range pipes {
		defer must(os.OpenFile(path, os.O_WRONLY, 0)).Close() // which waits for a reader
	}
	must(d.client.Finish(d.ctx, f))
	eventually(t, "the segment is in the index", func() bool { return d.metric(2, "sliceproof_store_archive_segments") == 1 })
	if time.Since(started) > time.Minute {
		t.Error("the segment entered the index only once the search for the piece had ended")
	}
}

// starve leaves a store so much of every 100 ms, as a control group's quota does, until relent is called.
func (d *drill) starve(i int, runFor time.Duration) (relent func()) {
	ctx, cancel := context.WithCancel(d.ctx)
	var starving sync.WaitGroup
	starving.Go(func() {
		for process.Sleep(ctx, runFor) {
			d.signal(syscall.SIGSTOP, i)
			time.Sleep(100*time.Millisecond - runFor)
			d.signal(syscall.SIGCONT, i)
		}
	})
	return func() { cancel(); starving.Wait() }
}

func TestAStarvedStoreIsRelieved(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	starved, credentials := d.leader(), must(rpc.LoadCredentials(d.config("gateway-1")))
	defer d.starve(starved, 10*time.Millisecond)()
	eventually(t, "another store leads", func() bool { return d.leader() != starved })
	eventually(t, "gateways ask the other stores first", func() bool { return credentials.Suspects(credentials.Stores())[starved] })
	d.decide("x", "proof")
}

func TestCallersKeepAwayFromAStoreWhoseArchiveIsFarBehind(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).wire().begin()
	behind, credentials := (d.leader()+1)%3, must(rpc.LoadCredentials(d.config("gateway-1")))
	others, work := []int{(behind + 1) % 3, (behind + 2) % 3}, d.accepted("a", 20, 1)
	suspected := func() bool { return credentials.Suspects(credentials.Stores())[behind] }
	d.hold(behind, others...) // while Raft goes on
	for _, i := range others {
		d.hold(i, behind)
	}
	for _, f := range work {
		must(d.client.Finish(d.ctx, f))
	}
	eventually(t, "gateways ask the other stores first", func() bool {
		return suspected() && credentials.Pulse(credentials.Stores()[behind]).Prompt()
	})
	d.network.held.Clear()
	eventually(t, "gateways ask it again", func() bool { return !suspected() })
}
