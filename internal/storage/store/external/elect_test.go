//go:build linux

package external_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external"
)

// A candidate is a gateway whose way to the bucket can be cut. It then has the calls of some method refused, or else lost.
type candidate struct {
	*external.Store
	cut    atomic.Bool
	failed atomic.Int32
}

func newCandidate(t *testing.T, config *cluster.Config, refused string) *candidate {
	c := new(candidate)
	c.Store = open(t, proxied(t, config, func(w http.ResponseWriter, r *http.Request) bool {
		if !c.cut.Load() || refused != "" && r.Method != refused {
			return false
		}
		c.failed.Add(1)
		if io.Copy(io.Discard, r.Body); refused == "" {
			<-r.Context().Done()
		}
		w.WriteHeader(http.StatusForbidden)
		return true
	}))
	must(c.Head(t.Context()))
	return c
}

// elect makes one call, with a heartbeat that was never the leader's, and returns who leads.
func (c *candidate) elect(t *testing.T, name string) string {
	return must(c.Elect(t.Context(), store.ElectRequest{Holder: name, Token: name})).Term.Holder
}

func TestARivalTakesOverFromASchedulerThatHasLostTheBucket(t *testing.T) {
	t.Parallel()
	for name, refused := range map[string]string{"its calls are lost": "", "it may not read": "GET", "it may not write": "PUT"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := found(t, shared.Primary)
			first, rival := newCandidate(t, config, refused), newCandidate(t, config, "")
			first.elect(t, "first")
			first.cut.Store(true)
			if refused == "PUT" {
				go first.PutFile(t.Context(), store.Digest{}, "name", nil)
			}
			for began := time.Now(); rival.elect(t, "rival") != "rival"; time.Sleep(100 * time.Millisecond) {
				if first.elect(t, "first"); time.Since(began) > hang {
					t.Fatal("the scheduler has stayed")
				}
			}
			if first.elect(t, "first") != "rival" {
				t.Error("the first took the lead back")
			}
		})
	}
}

func TestARivalTakesOverFromASchedulerThatCanMoveOnlySmallObjects(t *testing.T) {
	t.Parallel()
	yieldsBehindALimit(t, 1400) // a packet
}

func TestARivalTakesOverFromASchedulerWhoseProxyLimitsBodies(t *testing.T) {
	t.Parallel()
	yieldsBehindALimit(t, 1<<20)
}

// behindALimit has its writes of more than so many bytes refused.
func behindALimit(t *testing.T, config *cluster.Config, limit int64) *candidate {
	return refusing(t, config, func(r *http.Request) bool { return r.ContentLength > limit })
}

func refusing(t *testing.T, config *cluster.Config, refuses func(*http.Request) bool) *candidate {
	c := new(candidate)
	c.Store = open(t, proxied(t, config, func(w http.ResponseWriter, r *http.Request) bool {
		if !refuses(r) {
			return false
		}
		c.failed.Add(1)
		io.Copy(io.Discard, r.Body)
		w.WriteHeader(http.StatusRequestEntityTooLarge)
		return true
	}))
	return c
}

// yieldsBehindALimit refuses the scheduler's writes of more than so many bytes, while it keeps trying one.
func yieldsBehindALimit(t *testing.T, limit int64) {
	config := found(t, shared.Primary)
	first, rival := behindALimit(t, config, limit), newCandidate(t, config, "")
	first.elect(t, "first")
	go first.PutFile(t.Context(), store.Digest{}, "name", make([]byte, 2*limit))
	for began := time.Now(); rival.elect(t, "rival") != "rival"; time.Sleep(100 * time.Millisecond) {
		if first.elect(t, "first"); time.Since(began) > hang {
			t.Fatal("the scheduler has stayed")
		}
	}
}

func TestTheSchedulerStaysWhileNobodyHasTheBucket(t *testing.T) {
	t.Parallel()
	config := found(t, shared.Primary)
	first, rival := newCandidate(t, config, "GET"), newCandidate(t, config, "GET")
	first.cut.Store(true)
	rival.cut.Store(true)
	for began := time.Now(); min(first.failed.Load(), rival.failed.Load()) < 8; time.Sleep(100 * time.Millisecond) {
		if first.elect(t, "first") != "first" || rival.elect(t, "rival") != "first" || time.Since(began) > hang {
			t.Fatal("the scheduler has changed, or the bucket is not tried")
		}
	}
}

func TestARivalTakesOverFromASchedulerThatCannotReadOneObject(t *testing.T) {
	t.Parallel()
	config := found(t, shared.Primary)
	first, rival := &candidate{Store: open(t, failing(t, config, "models/"))}, newCandidate(t, config, "")
	check(rival.PutFile(t.Context(), store.Digest{}, "name", nil))
	first.elect(t, "first")
	go first.File(t.Context(), store.Digest{}, "name")
	eventually(t, "the rival takes over", func() bool { first.elect(t, "first"); return rival.elect(t, "rival") == "rival" })
}

func TestALimitThatAllShareShowsInEveryStatus(t *testing.T) {
	t.Parallel()
	config := found(t, shared.Primary)
	showsInEveryStatus(t, behindALimit(t, config, 1<<16), behindALimit(t, config, 1<<16))
}

func TestAFolderThatAllAreDeniedShowsInEveryStatus(t *testing.T) {
	t.Parallel()
	config := found(t, shared.Primary)
	denied := func(r *http.Request) bool { return strings.Contains(r.URL.Path, "/models/") }
	showsInEveryStatus(t, refusing(t, config, denied), refusing(t, config, denied))
}

func showsInEveryStatus(t *testing.T, first, rival *candidate) {
	await := func(what string, done func() bool) {
		eventually(t, what, func() bool {
			first.elect(t, "first")
			must(rival.Elect(t.Context(), store.ElectRequest{Holder: "rival", Token: "rival", Stale: store.NeverStale}))
			return done()
		})
	}
	writing, stop := context.WithCancel(t.Context())
	defer stop()
	go first.PutFile(writing, store.Digest{}, "name", make([]byte, 1<<17))
	for _, c := range []*candidate{first, rival} {
		await("the status names the write", func() bool {
			h := c.Health(t.Context())
			return !h.Ready && strings.Contains(h.Stores[1].Detail, "write 131072 bytes")
		})
	}
	await("the rival has tried twice", func() bool { return rival.failed.Load() >= 2 })
	stop()
	await("the trouble is over", func() bool { return rival.Health(t.Context()).Ready })
}

// The write is given up only after ten seconds of silence, and the probe must not wait for that.
func TestTheProbeWritesWhileAWriteHangs(t *testing.T) {
	t.Parallel()
	config := found(t, shared.Primary)
	var hung, probed atomic.Int32
	first := &candidate{Store: open(t, proxied(t, config, func(_ http.ResponseWriter, r *http.Request) bool {
		switch {
		case r.Method != "PUT":
		case strings.Contains(r.URL.Path, "models/"):
			hung.Add(1)
			io.Copy(io.Discard, r.Body)
			<-r.Context().Done()
			return true
		case hung.Load() > 0:
			probed.CompareAndSwap(0, hung.Load())
		}
		return false
	}))}
	eventually(t, "the probe's object is there", func() bool {
		first.elect(t, "first")
		_, err := bucketOf(config).Get(t.Context(), "probe")
		return err == nil
	})
	go first.PutFile(t.Context(), store.Digest{}, "name", nil)
	eventually(t, "the probe writes", func() bool { first.elect(t, "first"); return probed.Load() > 0 })
	if probed.Load() > 1 {
		t.Error("the probe wrote only once the write had been given up")
	}
}
