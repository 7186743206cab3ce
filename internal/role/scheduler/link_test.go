package scheduler

import (
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
)

// The gateways are A and B, the sealers x and y, and the stores 1 to 3. The scheduler shares its host with A and x.
func TestOnlyALastingDelayOfMostPeersIsAFullLink(t *testing.T) {
	roles := map[string]cluster.Role{
		"A": cluster.Gateway, "B": cluster.Gateway, "x": cluster.Sealer, "y": cluster.Sealer, "1": cluster.Store, "2": cluster.Store, "3": cluster.Store,
	}
	for name, c := range map[string]struct {
		slow    string
		seconds int
		full    bool
	}{
		"all peers":            {"ABxy", 5, true},
		"all but a neighbour":  {"Bxy", 5, true},
		"a burst":              {"ABxy", 4, false},
		"flooded gateways":     {"AB", 60, false},
		"another host":         {"By", 60, false},
		"another with a store": {"By2", 60, false},
		"its own host":         {"By123", 5, true},
		"its own with a store": {"By23", 5, true},
		"slow stores":          {"B123", 60, false},
		"a route that is long": {"ABxy", 300, false},
	} {
		l, now, full := link{probes: map[cluster.Peer]probe{}}, time.Now(), false
		for second := range 1 + c.seconds {
			now = now.Add(time.Second)
			for peer := range strings.SplitSeq("ABxy123", "") {
				took := time.Millisecond
				if second > 0 && strings.Contains(c.slow, peer) {
					took = time.Second / 2
				}
				l.note(cluster.Peer{Name: peer}, roles[peer], now.Add(-took), now)
			}
			full = l.full(now)
		}
		if full != c.full {
			t.Errorf("%s: full is %t", name, full)
		}
	}
}
