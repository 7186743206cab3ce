package salts

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
)

type stores struct {
	store.Store
	catalog store.Catalog
	marked  atomic.Bool
}

func (s *stores) Catalog(context.Context) (*store.Catalog, error) { return &s.catalog, nil }

func (s *stores) PutCached(context.Context, store.Digest, string, []byte) error {
	s.marked.Store(true)
	return nil
}

func (s *stores) Cached(context.Context, store.Digest, string) ([]byte, error) {
	if !s.marked.Load() {
		return nil, store.ErrNotFound
	}
	return []byte{1}, nil
}

func TestSaltsWaitOnlyForAGatewayThatMayBeOld(t *testing.T) {
	type step struct {
		restart bool
		other   string // its release, or "" while it is silent
		lasts   time.Duration
		adds    bool
	}
	const moment = 3 * time.Second
	for name, steps := range map[string][]step{
		"new":      {{true, "", moment, true}},
		"upgraded": {{true, saltless, time.Hour, false}, {false, "0.2.1", moment, true}, {true, "", moment, true}},
		"paused":   {{true, "", moment, false}, {false, saltless, time.Hour, false}},
		"gone":     {{true, saltless, moment, false}, {false, "", patience + moment, true}, {true, "", moment, true}, {false, saltless, moment, false}},
	} {
		synctest.Test(t, func(t *testing.T) {
			below := &stores{}
			if name != "new" {
				below.catalog.Published = map[string][]store.Digest{"fraud": {{}}}
			}
			var s *Salter
			for i, step := range steps {
				if step.restart {
					s = New(vault.New(below, vault.NoMaster))
				}
				ctx, cancel := context.WithTimeout(t.Context(), step.lasts)
				s.Watch(ctx, func() []cluster.Peer { return []cluster.Peer{{}} }, func(context.Context, cluster.Peer) string { return step.other }, func() {})
				cancel()
				if adds, err := s.Adds(t.Context()); adds != step.adds || err != nil {
					t.Errorf("%s, step %d: %v, %v", name, i, adds, err)
				}
			}
		})
	}
}
