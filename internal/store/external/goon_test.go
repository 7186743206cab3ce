//go:build linux

package external_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/note"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/storetest"
	"github.com/sliceproof/sliceproof/internal/translog"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

// lose deletes the objects whose names begin with one of the prefixes.
func lose(t *testing.T, config *cluster.Config, prefixes ...string) {
	for _, prefix := range prefixes {
		check(objects.Delete(t.Context(), config.Cluster+"/", func(name string) bool { return strings.HasPrefix(name, prefix) }))
	}
}

func marker(number int) string  { return fmt.Sprintf("heads/%012d", number) }
func segment(number int) string { return fmt.Sprintf("segments/%012d", number) }

// withLog founds a cluster, and decides the requests from 1 to 4 in a segment each.
func withLog(t *testing.T) (*cluster.Config, store.Version) {
	config := found(t, shared.Primary)
	s := open(t, config)
	v := storetest.Activate(t.Context(), s, "v1")
	decide(t, s, v, 1, 2, 3, 4)
	return config, v
}

func goOn(t *testing.T, config *cluster.Config) error {
	_, err := open(t, config).GoOn(t.Context())
	return err
}

func TestGoOnFindsTheSegmentsWhoseMarkersAreLost(t *testing.T) {
	t.Parallel()
	for _, lost := range [][]string{{marker(2)}, {marker(4)}, {"heads/"}} {
		config, _ := withLog(t)
		orphan, head := (&store.Segment{Number: 2, Parent: store.Digest(must(bucketOf(config).Get(t.Context(), marker(1))))}).Encode()
		check(bucketOf(config).Put(t.Context(), fmt.Sprintf("%s-%x", segment(2), head.Hash), orphan))
		execute(t, config, `DROP SCHEMA sliceproof CASCADE`)
		lose(t, config, lost...)
		check(goOn(t, config))
		if f := must(open(t, config).Fsck(t.Context(), func(int, int) {})); len(f.Problems) > 0 || f.Outcomes != 4 {
			t.Errorf("without %v, fsck found %+v", lost, f)
		}
	}
}

func TestGoOnRefusesAGapInTheSegments(t *testing.T) {
	t.Parallel()
	for _, lost := range [][]string{{marker(2), segment(2)}, {"heads/", segment(2), segment(3)}, {marker(3), segment(3), segment(4)}} {
		config, _ := withLog(t)
		execute(t, config, `DROP SCHEMA sliceproof CASCADE`)
		lose(t, config, lost...)
		if err := goOn(t, config); err == nil {
			t.Errorf("it went on without %v", lost)
		}
	}
}

func TestAMissingMarkerHidesNoLoss(t *testing.T) {
	t.Parallel()
	config := found(t, shared.Primary)
	s := open(t, config)
	v := storetest.Activate(t.Context(), s, "v1")
	must(s.Accept(t.Context(), storetest.Request(1, v), v))
	must(s.Accept(t.Context(), storetest.Request(2, v), v))
	restore := snapshot(t, config)
	decide(t, s, v, 1, 2)
	restore()
	lose(t, config, marker(1))
	refuses(t, open(t, config), "lacks segment 2")
}

func TestAMissingIncarnationHidesNoLaterOne(t *testing.T) {
	t.Parallel()
	config := found(t, shared.Primary)
	restore := snapshot(t, config)
	check(goOn(t, config))
	check(goOn(t, config))
	restore()
	lose(t, config, "incarnations/2")
	refuses(t, open(t, config), "3 has begun")
	check(goOn(t, config))
	if i := must(open(t, config).Incarnation(t.Context())); i.Counter != 4 {
		t.Errorf("it went on in incarnation %d", i.Counter)
	}
}

func TestARunningGatewayDoesNotUndoAGoOn(t *testing.T) {
	t.Parallel()
	config := found(t, shared.Primary)
	s := open(t, config)
	bound := s.UntilNewIncarnation(t.Context())
	v := storetest.Activate(t.Context(), s, "v1")
	restore := snapshot(t, config)
	decide(t, s, v, 1)
	restore()
	lose(t, config, marker(1), segment(1), "changes/")
	check(goOn(t, config))

	ctx, cancel := context.WithTimeout(t.Context(), hang)
	defer cancel()
	if s.Head(ctx); !errors.Is(context.Cause(bound), store.ErrNewIncarnation) {
		t.Fatalf("the gateway did not start afresh: %+v", s.Health(t.Context()))
	}
	must(open(t, config).Head(ctx))
}

// A bucket's replica is behind the database, and a gateway starts on it before the operator has gone on.
func TestGoOnGoesBackToABucketThatIsBehind(t *testing.T) {
	t.Parallel()
	config, v := withLog(t)
	lose(t, config, marker(3), segment(3), marker(4), segment(4))
	refuses(t, open(t, config), "the bucket lacks segment 4")
	check(goOn(t, config))
	s := open(t, config)
	decide(t, s, v, 5)
	if f := must(s.Fsck(t.Context(), func(int, int) {})); len(f.Problems) > 0 || f.Outcomes != 3 || stateOf(t, s, 3) != store.Absent {
		t.Errorf("fsck found %+v", f)
	}
}

func TestGoOnRefusesAMarkedHeadWithNoSegment(t *testing.T) {
	t.Parallel()
	config, _ := withLog(t)
	lose(t, config, segment(4))
	if err := goOn(t, config); err == nil || !strings.Contains(err.Error(), "segment 4") {
		t.Errorf("go-on returned %v", err)
	}
}

// The results in that segment are gone, but later ones should still get their checkpoints.
func TestTheLogGoesOnPastALostSegment(t *testing.T) {
	knownbug.Expect(t, "X1")
	config, v := withLog(t)
	key, _, err := note.GenerateKey(rand.Reader, "log")
	check(err)
	checkpoint := func(size uint64, limit time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		signers := func() []note.Signer { return []note.Signer{must(note.NewSigner(key))} }
		_, err := translog.New(open(t, config), nil, signers).Checkpoint(ctx, size)
		return err
	}
	check(checkpoint(4, hang))
	lose(t, config, segment(2))
	decide(t, open(t, config), v, 5)
	if err := checkpoint(5, 3*time.Second); err != nil {
		t.Error(err)
	}
}
