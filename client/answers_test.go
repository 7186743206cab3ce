package client_test

import (
	"context"
	"errors"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/client"
)

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestAnswersThatNeverEndShareOneBudget(t *testing.T) {
	const waits, size = 32, 12 << 20
	filling := make([]byte, size)
	var written atomic.Int32
	c := connect((&gateway{before: func(w http.ResponseWriter, r *http.Request) bool {
		if !strings.HasSuffix(r.URL.Path, "/receipt") {
			return false
		}
		w.Write(filling)
		written.Add(1)
		<-r.Context().Done()
		return true
	}}).start(t))
	s := must(c.Submit(t.Context(), proved().requests[0]))
	before := liveHeap()
	ctx, cancel := context.WithCancel(t.Context())
	var all sync.WaitGroup
	for range waits {
		all.Go(func() { c.Wait(ctx, s) })
	}
	for written.Load() < waits {
		time.Sleep(10 * time.Millisecond)
	}
	if held := liveHeap() - before; held > waits*size/2 {
		t.Errorf("the client holds %d MiB", held>>20)
	}
	cancel()
	all.Wait()
}

// Each head repeats the card, and thousands may wait for one proof.
func TestAHeadIsCheckedAndStrippedBeforeItsProofIsFetched(t *testing.T) {
	g := &gateway{}
	g.before = func(w http.ResponseWriter, r *http.Request) bool {
		if strings.HasSuffix(r.URL.Path, "/receipt") {
			new(gateway).ServeHTTP(w, r)
			w.Write(make([]byte, 1<<20))
			return true
		}
		return false
	}
	_, err := connect(g.start(t)).Score(t.Context(), proved().requests[0])
	if !errors.Is(err, client.ErrUnverified) || g.proofs.Load() > 0 {
		t.Errorf("got %v, after %d calls for the proof", err, g.proofs.Load())
	}
}

func TestNoResultBringsTheCardAgain(t *testing.T) {
	c := connect(new(gateway).start(t))
	must(c.Score(t.Context(), proved().requests[0]))
	s := must(c.Submit(t.Context(), proved().requests[1]))
	_, before := c.Traffic()
	must(c.Wait(t.Context(), s))
	if _, after := c.Traffic(); after-before > int64(len(proved().batch.Tree(proved().card).Receipt(1).Own())) {
		t.Errorf("a result took %d bytes", after-before)
	}
}
