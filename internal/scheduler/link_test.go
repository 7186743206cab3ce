package scheduler

import (
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
)

// The gateways are A and B, and the sealers x and y.
func TestOnlyALastingDelayOfMostPeersIsAFullLink(t *testing.T) {
	for name, c := range map[string]struct {
		slow    string
		seconds int
		full    bool
	}{
		"all peers":            {"ABxy", 5, true},
		"all but a neighbour":  {"Bxy", 5, true},
		"a burst":              {"ABxy", 4, false},
		"flooded gateways":     {"AB", 60, false},
		"another host":         {"Ax", 60, false},
		"a route that is long": {"ABxy", 300, false},
	} {
		l, now, full := link{probes: map[cluster.Peer]probe{}}, time.Now(), false
		for second := range 1 + c.seconds {
			now = now.Add(time.Second)
			for peer := range strings.SplitSeq("ABxy", "") {
				took := time.Millisecond
				if second > 0 && strings.Contains(c.slow, peer) {
					took = time.Second / 2
				}
				l.note(cluster.Peer{Name: peer}, peer < "x", now.Add(-took), now)
			}
			full = l.full(now)
		}
		if full != c.full {
			t.Errorf("%s: full is %t", name, full)
		}
	}
}
