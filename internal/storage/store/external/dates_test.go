//go:build linux

package external_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
)

func TestAnOutcomeIsDatedAfterTheOutageThatHeldItUp(t *testing.T) {
	t.Parallel()
	const outage = 8 * time.Second
	for _, folder := range []string{"bodies", "segments"} {
		t.Run(folder, func(t *testing.T) {
			t.Parallel()
			var began atomic.Pointer[time.Time]
			ctx, s := t.Context(), open(t, proxied(t, found(t, shared.Primary), func(w http.ResponseWriter, r *http.Request) (refused bool) {
				if r.Method == http.MethodPut && strings.Contains(r.URL.Path, folder) {
					began.CompareAndSwap(nil, new(time.Now()))
					if refused = time.Since(*began.Load()) < outage; refused {
						w.WriteHeader(http.StatusServiceUnavailable)
					}
				}
				return refused
			}))
			v, version := vault.New(s, vault.NoMaster), storetest.Activate(ctx, s, "v1")
			r := storetest.Request(0, version)
			must(v.Accept(ctx, r, version))
			must(v.Decide(ctx, body.Draft{Failures: []body.Failure{{Request: &r, Reason: "too late"}}}, nil, time.Now()))
			if into := must(store.LogTime(ctx, s)).Sub(*began.Load()); into < outage/2 {
				t.Errorf("it is dated %v into the outage", into)
			}
		})
	}
}
