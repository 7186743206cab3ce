package external_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

func TestAnAnnouncedSegmentTakesOneCallToTheBucket(t *testing.T) {
	t.Parallel()
	config := found(t, shared.Primary)
	s := open(t, config)
	decide(t, s, storetest.Activate(t.Context(), s, "v1"), 1)
	var calls atomic.Int64
	reader := open(t, proxied(t, config, func(_ http.ResponseWriter, r *http.Request) bool {
		for _, folder := range []string{"/heads/", "/segments/", "/bodies/"} {
			if strings.Contains(r.URL.Path, folder) {
				calls.Add(1)
			}
		}
		return false
	}))
	heading := must(reader.WaitHead(t.Context(), 0)).Announcements[0].Heading
	before := calls.Load()
	sound := must(reader.Segment(store.Announced(t.Context(), heading), 1))
	if calls.Load() != before+1 || len(sound.Outcomes) != 1 {
		t.Errorf("%d calls gave %+v", calls.Load()-before, sound)
	}
	heading.Body[0]++ // as if the body were lost
	if _, head := must(reader.Segment(store.Announced(t.Context(), heading), 1)).Encode(); head != heading.Head() {
		t.Errorf("the marked segment is not read in its place, but %v", head)
	}
}
