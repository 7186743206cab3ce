package external_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

func TestAGatewayThatMissedAGoOnGetsNoLease(t *testing.T) {
	t.Parallel()
	for _, where := range []string{"in the same database", "in another"} {
		config, _ := withLog(t)
		running := open(t, config)
		life := running.UntilNewIncarnation(t.Context())
		must(running.Confirm(life, store.Mark{}))
		next := *config
		if where == "in another" {
			next.External = newConfig(t, shared.Primary).External
		}
		begun := must(open(t, &next).GoOn(t.Context())).Begun
		if _, err := running.Confirm(t.Context(), store.Mark{}); err == nil {
			t.Errorf("it has a lease after a go-on %s", where)
		}
		if got := must(open(t, &next).Confirm(t.Context(), store.Mark{})).Mark.Incarnation; got != begun {
			t.Errorf("a new lease is of %v, and not of %v", got, begun)
		}
	}
}

// The mark stands for a gateway's disk, when the database and the bucket have both gone back and every process has restarted.
func TestStorageThatIsBehindAGatewaysMarkStopsUntilAGoOn(t *testing.T) {
	t.Parallel()
	for name, advance := range map[string]func(*store.Mark){
		"a change":        func(m *store.Mark) { m.Changes++ },
		"a segment":       func(m *store.Mark) { m.Head.Number++ },
		"another segment": func(m *store.Mark) { m.Head.Number-- }, // whose hash is then not the database's
		"an incarnation":  func(m *store.Mark) { m.Incarnation.Counter++ },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config, ctx := found(t, shared.Primary), t.Context()
			s := open(t, config)
			v := storetest.Activate(ctx, s, "v1")
			decide(t, s, v, 1)
			earlier := must(s.Confirm(ctx, store.Mark{})).Mark
			decide(t, s, v, 2)
			seen := must(s.Confirm(ctx, earlier)).Mark
			advance(&seen)
			for _, mark := range []store.Mark{seen, {}} {
				if _, err := open(t, config).Confirm(ctx, mark); !errors.Is(err, store.ErrWentBack) {
					t.Fatalf("a gateway that has seen %v is told: %v", mark, err)
				}
			}
			refuses(t, open(t, config), "a gateway had seen")
			must(open(t, config).GoOnAbove(ctx, seen.Incarnation.Counter))
			must(open(t, config).Confirm(ctx, seen))
		})
	}
}

// The backup has all that the database and the bucket still hold, and lacks what the gateway had seen.
func TestStorageThatHasStoppedIsNotRestoredUnasked(t *testing.T) {
	t.Parallel()
	config, ctx := found(t, shared.Primary), t.Context()
	s := open(t, config)
	decide(t, s, storetest.Activate(ctx, s, "v1"), 1)
	m, seen := must(backUp(t, s, t.TempDir())), must(s.Confirm(ctx, store.Mark{})).Mark
	seen.Changes++
	s.Confirm(ctx, seen)
	restore := func(acceptLoss bool) error {
		return m.Restore(ctx, config.Cluster, external.Loader{Store: open(t, config)}, acceptLoss)
	}
	if err := restore(false); !errors.Is(err, store.ErrWentBack) {
		t.Fatalf("a restore that accepts no loss says %v", err)
	}
	refuses(t, open(t, config), "a gateway had seen")
	check(restore(true))
	must(open(t, config).Confirm(ctx, seen))
}

func TestANodeThatIsKilledAtOnceStillKnowsThatTheStorageHasGoneBack(t *testing.T) {
	t.Parallel()
	config, ctx := found(t, shared.Primary), t.Context()
	config.Data = t.TempDir()
	killed := open(t, config)
	killed.UntilNewIncarnation(ctx)
	v := storetest.Activate(ctx, killed, "v1")
	storetest.AcceptPatiently(ctx, killed, storetest.Request(1, v), v)
	execute(t, config, `DELETE FROM sliceproof.open_requests;
		UPDATE sliceproof.state SET record = record || jsonb_build_object('Open', 0, 'Changes', (record->'Changes')::int - 1)`)
	lose(t, config, "changes/")
	restarted := open(t, config)
	if _, err := restarted.Confirm(restarted.UntilNewIncarnation(ctx), store.Mark{}); err == nil || !strings.Contains(err.Error(), "a gateway had seen") {
		t.Errorf("it is told: %v", err)
	}
}

func TestALeaseOutlastsAnAttemptThatIsTooSlow(t *testing.T) {
	t.Parallel()
	config := found(t, shared.Primary)
	slowCommits(t, config, 3.5)
	if _, err := open(t, config).Confirm(t.Context(), store.Mark{}); err != nil {
		t.Error(err)
	}
}
