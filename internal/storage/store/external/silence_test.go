//go:build linux

package external_test

// These tests have the database fall silent while a call is under way. pgx then asks the server to cancel the call.

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/storage/store/external"
	"github.com/sliceproof/sliceproof/test/checker/servers"
)

// cancelTime is how long pgx itself waits for the answer to a request to cancel.
const cancelTime = 15 * time.Second

// silenceable returns a way to the shared primary, on which nothing passes while the lock is held.
func silenceable(t *testing.T) (servers.Database, *sync.RWMutex) {
	silence := new(sync.RWMutex)
	link := tapped(t, shared.Primary, func() func([]byte) {
		return func([]byte) { silence.RLock(); defer silence.RUnlock() }
	})
	link.Dir = shared.Primary.Dir
	return link, silence
}

func giveUpACall(t *testing.T, s *external.Store) {
	unanswered(t, func(ctx context.Context) error { _, err := s.Head(ctx); return err }, func(context.Context) { time.Sleep(time.Second) })
}

func TestASilentDatabaseHoldsUpNoExit(t *testing.T) {
	t.Parallel()
	config := found(t, shared.Primary)
	link, silence := silenceable(t)
	config.External.Database = servers.URL(config.Cluster, link)
	s := open(t, config)
	must(s.Head(t.Context()))
	silence.Lock()
	defer silence.Unlock()
	giveUpACall(t, s)
	began := time.Now()
	if s.Close(); time.Since(began) > 2*cancelTime/3 {
		t.Error("it has waited for the request to cancel")
	}
}

// Before version 1.20.1, PgBouncer exits if a client hangs up on a request to cancel.
func TestPgBouncerOutlastsASilentDatabase(t *testing.T) {
	t.Parallel()
	config := found(t, shared.Primary)
	link, silence := silenceable(t)
	pooled, stop, err := link.StartPooler(t.Context(), must(deploy.FreePort()))
	check(err)
	t.Cleanup(stop)
	config.External.Database = servers.URL(config.Cluster, pooled)
	s := open(t, config)
	must(s.Head(t.Context()))
	silence.Lock()
	giveUpACall(t, s)
	time.Sleep(cancelTime + 2*time.Second)
	silence.Unlock()
	if _, err := s.Head(timeLimit(t, hang/4)); err != nil {
		t.Error(err)
	}
}
