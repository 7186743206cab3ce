//go:build linux

package external_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/modelfile"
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
		check(modelfile.Put(ctx, s, v.Model, []byte("weights")))
		eventually(t, "nothing is lost", func() bool { h := s.Health(ctx); return h.Ready && !h.Stores[1].LostModel })
		lose(t, config, fmt.Sprintf("models/%x/%s", v.Model, file))
		eventually(t, "the status shows the loss of "+file, func() bool { return s.Health(ctx).Stores[1].LostModel })
	}
}
