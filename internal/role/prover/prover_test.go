package prover

import (
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/proverapi"
)

// The prover is tested at work in package scheduler.

func TestParseFaults(t *testing.T) {
	got, err := ParseFaults("stall=0.005,hold=90s,corrupt=0.01,replay=0.02,lie=1")
	if want := (Faults{Stall: 0.005, Hold: 90 * time.Second, Corrupt: 0.01, Replay: 0.02, Lie: 1}); got != want || err != nil {
		t.Errorf("%+v, %v", got, err)
	}
	for _, list := range []string{"stall", "stall=2", "lie=NaN", "lie=-0.1", "hold=5", "hold=-1s", "crash=0.1", "stall=0.1,"} {
		if _, err := ParseFaults(list); err == nil {
			t.Errorf("%q was accepted", list)
		}
	}
}

func TestCacheKeepsItsBound(t *testing.T) {
	c := cache{limit: 25}
	ref := func(batch string, i byte) proverapi.BoundaryRef {
		return proverapi.BoundaryRef{Batch: batch, Hash: [32]byte{i}}
	}
	c.put(ref("a", 1), make([]byte, 10))
	c.put(ref("a", 2), make([]byte, 10))
	c.put(ref("a", 2), make([]byte, 10))
	c.put(ref("b", 1), make([]byte, 10))
	if c.get(ref("a", 1)) != nil || c.get(ref("a", 2)) == nil || c.size != 20 {
		t.Error("the oldest should have gone")
	}
	if c.forgetAllBut([]string{"b"}); c.get(ref("a", 2)) != nil || c.get(ref("b", 1)) == nil || c.size != 10 {
		t.Error("the ended batch should have gone")
	}
	if c.put(ref("b", 2), make([]byte, 26)); c.size != 0 {
		t.Error("what is too large should not stay")
	}
}
