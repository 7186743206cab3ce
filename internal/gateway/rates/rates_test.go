package rates

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
)

func TestNoSecondHasMoreThanTheRate(t *testing.T) {
	for scheduler, want := range map[string]int{"a": 10, "": 5} {
		synctest.Test(t, func(t *testing.T) {
			l := New("a", []cluster.Peer{{Name: "a"}, {Name: "b"}}, nil, func() string { return scheduler })
			var taken []time.Time
			for range 5000 {
				if l.Take(t.Context(), "acme", 10, 1) {
					taken = append(taken, time.Now())
				}
				time.Sleep(time.Millisecond)
			}
			if len(taken) != 5*want {
				t.Errorf("with the scheduler %q, %d were taken in 5 s", scheduler, len(taken))
			}
			for i := want; i < len(taken); i++ {
				if span := taken[i].Sub(taken[i-want]); span < time.Second {
					t.Fatalf("%d were taken within %v", want+1, span)
				}
			}
		})
	}
}

func TestARefundFreesItsSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := New("a", []cluster.Peer{{Name: "a"}}, nil, func() string { return "a" })
		take := func(tenant string) bool { return l.Take(t.Context(), tenant, 1, 1) }
		if !take("acme") || take("acme") || !take("other") {
			t.Fatal("each tenant should have had one")
		}
		l.Refund(t.Context(), "acme", 1, 1)
		if !take("acme") {
			t.Error("the slot is still taken")
		}
	})
}
