//go:build linux

package external_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/fstest"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
	"github.com/sliceproof/sliceproof/internal/storage/store/modelfile"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

func TestEveryStatusShowsASegmentThatOneGatewayFoundLost(t *testing.T) {
	t.Parallel()
	config, _ := withLog(t)
	reader, other, b, ctx := open(t, config), open(t, config), bucketOf(config), t.Context()
	name := must(b.Next(ctx, segment(2), ""))
	data := must(b.Get(ctx, name))
	lose(t, config, name)
	eventually(t, "the status names it", func() bool {
		soon, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		reader.Segment(soon, 2)
		h := other.Health(ctx)
		return h.Ready && !h.Redundant && strings.Contains(h.Stores[1].Detail, name)
	})
	check(b.Put(ctx, name, data))
	eventually(t, "the status sees it mended", func() bool { return other.Health(ctx).Redundant })
}

func TestTheStatusShowsThatAnActiveVersionHasLostAFile(t *testing.T) {
	t.Parallel()
	config, v := withLog(t)
	s, ctx := open(t, config), t.Context()
	for _, file := range []string{store.CardFile, store.ONNXFile + "-"} {
		check(s.PutFile(ctx, v.Model, store.CardFile, nil))
		check(s.PutFile(ctx, v.Model, store.ManifestFile, nil))
		check(modelfile.Put(ctx, s, v.Model, []byte("weights"), func(io.Writer) error { return nil }))
		eventually(t, "nothing is lost", func() bool { h := s.Health(ctx); return h.Ready && !h.Stores[1].LostModel })
		lose(t, config, fmt.Sprintf("models/%x/%s", v.Model, file))
		eventually(t, "the status shows the loss of "+file, func() bool { return s.Health(ctx).Stores[1].LostModel })
	}
}

// loseSegments removes some segments, and returns their names, and a function that puts one back.
func loseSegments(t *testing.T, config *cluster.Config, numbers ...int) (names []string, putBack func(name string)) {
	b, kept := bucketOf(config), map[string][]byte{}
	for _, number := range numbers {
		name := must(b.Next(t.Context(), segment(number), ""))
		names, kept[name] = append(names, name), must(b.Get(t.Context(), name))
	}
	lose(t, config, names...)
	return names, func(name string) { check(b.Put(t.Context(), name, kept[name])) }
}

// firstHealth is what a gateway says that has just started, and so has no earlier search to show.
func firstHealth(t *testing.T, config *cluster.Config) (h store.Health) {
	s := open(t, config)
	defer s.Close()
	eventually(t, "it is ready", func() bool { h = s.Health(t.Context()); return h.Ready })
	return h
}

func expectNamed(t *testing.T, config *cluster.Config, what string) {
	t.Helper()
	eventually(t, "the status names "+what, func() bool {
		h := firstHealth(t, config)
		return !h.Redundant && strings.Contains(h.Stores[1].Detail, what)
	})
}

func TestEveryLossThatWasFoundIsNamedUntilItIsMended(t *testing.T) {
	t.Parallel()
	config, _ := withLog(t)
	names, putBack := loseSegments(t, config, 2, 3)
	if f := must(open(t, config).Fsck(t.Context(), func(int, int) {})); len(f.Problems) != 2 || f.Outcomes != 2 {
		t.Fatalf("fsck found %+v", f)
	}
	expectNamed(t, config, names[1])
	putBack(names[1])
	expectNamed(t, config, names[0])
	check(bucketOf(config).Put(t.Context(), names[0], []byte("another object, with a sound checksum")))
	expectNamed(t, config, names[0])
	putBack(names[0])
	eventually(t, "the status sees both mended", func() bool { return firstHealth(t, config).Redundant })
}

func TestGoOnForgetsOnlyTheLossesThatItGivesUp(t *testing.T) {
	t.Parallel()
	config, _ := withLog(t)
	running := open(t, config)
	must(running.Head(t.Context())) // a process that starts later can't commit, since the bucket lacks the head
	names, putBack := loseSegments(t, config, 2, 4)
	for _, number := range []uint64{4, 2} {
		external.Examiner{Store: running}.Segment(t.Context(), number)
	}
	lose(t, config, marker(4))
	check(goOn(t, config))
	expectNamed(t, config, names[0])
	putBack(names[0])
	eventually(t, "the status is rid of the last segment", func() bool { return firstHealth(t, config).Redundant })
}

func TestLossesThatAreTooManyToNameLastUntilFsckFindsNone(t *testing.T) {
	t.Parallel()
	config, v := withLog(t)
	s, numbers := open(t, config), []int{1, 2, 3, 4}
	for number := 5; number <= 18; number++ {
		decide(t, s, v, number)
		numbers = append(numbers, number)
	}
	names, putBack := loseSegments(t, config, numbers[:17]...)
	must(s.Fsck(t.Context(), func(int, int) {}))
	for _, name := range names[1:] {
		putBack(name)
	}
	expectNamed(t, config, "more objects were lost")
	putBack(names[0])
	must(s.Fsck(t.Context(), func(int, int) {}))
	eventually(t, "the status sees all mended", func() bool { return firstHealth(t, config).Redundant })
}

func TestTheStatusShowsThatAnEarlierVersionWasFoundToLackAFile(t *testing.T) {
	t.Parallel()
	for name, reader := range map[string]func(*external.Store) store.Models{
		"fsck":      func(s *external.Store) store.Models { return external.Examiner{Store: s} },
		"a gateway": func(s *external.Store) store.Models { return s },
	} {
		config, v := withLog(t)
		s, ctx := open(t, config), t.Context()
		storetest.Activate(ctx, s, "v2")
		reader(open(t, config)).File(ctx, store.Digest{9}, store.CardFile) // which was never published
		card := fmt.Sprintf("models/%x/%s", v.Model, store.CardFile)
		lose(t, config, card)
		if _, err := reader(s).File(ctx, v.Model, store.CardFile); err == nil {
			t.Fatalf("%s has read the card", name)
		}
		expectNamed(t, config, card)
		check(s.PutFile(ctx, v.Model, store.CardFile, nil))
		eventually(t, "the status sees it mended", func() bool { return firstHealth(t, config).Redundant })
	}
}

func TestARetiredVersionHasLostNothingButItsCard(t *testing.T) {
	t.Parallel()
	config, v := withLog(t)
	s, ctx := open(t, config), t.Context()
	storetest.Activate(ctx, s, "v2")
	check(storetest.Retire(ctx, s, "fraud", v.Model, true))
	dir := t.TempDir()
	check(os.CopyFS(dir, fstest.MapFS{config.Cluster + "/" + blobs.FileName(v.Model, store.ManifestFile): {Data: []byte("damaged")}}))
	check(objects.Upload(ctx, dir))
	for _, name := range []string{store.WeightsFile(store.Digest{}, 1), store.NameFile("other"), store.ManifestFile} {
		external.Examiner{Store: s}.File(ctx, v.Model, name)
	}
	card := fmt.Sprintf("models/%x/%s", v.Model, store.CardFile)
	lose(t, config, card)
	external.Examiner{Store: s}.File(ctx, v.Model, store.CardFile)
	eventually(t, "the status names the card", func() bool {
		detail := firstHealth(t, config).Stores[1].Detail
		if strings.Count(detail, "models/") > 1 {
			t.Fatal(detail)
		}
		return strings.Contains(detail, card)
	})
}

func TestFsckPassesAVersionThatIsRetiredMeanwhile(t *testing.T) {
	t.Parallel()
	config, v := withLog(t)
	s, ctx := open(t, config), t.Context()
	check(modelfile.Put(ctx, s, v.Model, []byte("weights"), func(io.Writer) error { return nil }))
	storetest.Activate(ctx, s, "v2")
	retire := sync.OnceFunc(func() { check(storetest.Retire(ctx, s, "fraud", v.Model, true)) })
	overtaken := open(t, proxied(t, config, func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.Contains(r.URL.Path, store.ONNXFile+"-") {
			retire()
		}
		return false
	}))
	if problems := must(overtaken.LostFiles(ctx)); problems != nil {
		t.Error(problems)
	}
}

// The caller may hold a turn that the readers of whole files wait for.
func TestADamagedFileIsNotWaitedFor(t *testing.T) {
	t.Parallel()
	config, ctx, dir := found(t, shared.Primary), timeLimit(t, hang/4), t.TempDir()
	check(os.CopyFS(dir, fstest.MapFS{config.Cluster + "/" + blobs.FileName(store.Digest{1}, store.ManifestFile): {Data: []byte("damaged")}}))
	check(objects.Upload(ctx, dir))
	_, err := open(t, config).File(ctx, store.Digest{1}, store.ManifestFile)
	if !store.IsLoss(err) || !errors.Is(err, store.ErrUnavailable) || errors.Is(err, store.ErrNotFound) || ctx.Err() != nil {
		t.Errorf("the read ends with %v, and its context with %v", err, ctx.Err())
	}
}
