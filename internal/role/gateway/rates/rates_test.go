package rates

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
)

func TestNoSecondHasMoreThanTheRate(t *testing.T) {
	for counter, want := range map[string]int{"a": 10, "": 5} {
		synctest.Test(t, func(t *testing.T) {
			l := New("a", func() []cluster.Peer { return []cluster.Peer{{Name: "a"}, {Name: "b"}} }, nil, func() string { return counter })
			var taken []time.Time
			for range 5000 {
				if _, ok := l.Take(t.Context(), "acme", 10, 1); ok {
					taken = append(taken, time.Now())
				}
				time.Sleep(time.Millisecond)
			}
			if len(taken) != 5*want {
				t.Errorf("with the counter %q, %d were taken in 5 s", counter, len(taken))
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
		l := New("a", func() []cluster.Peer { return []cluster.Peer{{Name: "a"}} }, nil, func() string { return "a" })
		take := func(tenant string) bool { _, ok := l.Take(t.Context(), tenant, 1, 1); return ok }
		ticket, ok := l.Take(t.Context(), "acme", 1, 1)
		if !ok || take("acme") || !take("other") {
			t.Fatal("each tenant should have had one")
		}
		l.Refund(t.Context(), "acme", ticket, 1, 1)
		if !take("acme") {
			t.Error("the slot is still taken")
		}
	})
}

func TestARefundFreesNoSlotOfAnotherRequest(t *testing.T) {
	// The second call's slots are taken so long after the first's, and the first's are refunded so long after that.
	for _, c := range []struct{ second, refund, next time.Duration }{
		{1100 * time.Millisecond, 0, 0},
		{600 * time.Millisecond, 100 * time.Millisecond, 500 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			l := New("a", func() []cluster.Peer { return []cluster.Peer{{Name: "a"}} }, nil, func() string { return "a" })
			first, _ := l.Take(t.Context(), "acme", 4, 2)
			time.Sleep(c.second)
			l.Take(t.Context(), "acme", 4, 2)
			time.Sleep(c.refund)
			l.Refund(t.Context(), "acme", first, 4, 2)
			time.Sleep(c.next)
			if _, ok := l.Take(t.Context(), "acme", 4, 3); ok {
				t.Errorf("%v: five were taken within a second", c)
			}
			if _, ok := l.Take(t.Context(), "acme", 4, 2); !ok {
				t.Errorf("%v: four were not", c)
			}
		})
	}
}

func TestAJobsLinesCountAtARaisedRate(t *testing.T) {
	for rate, want := range map[int]time.Duration{10: 400 * time.Second, 1000: 4 * time.Second, 100_000: 40 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			l := New("a", nil, nil, func() string { return "a" })
			l.TakeJob(t.Context(), "acme", 10, 4000)
			time.Sleep(want / 2)
			if _, wait := l.TakeJob(t.Context(), "acme", rate, 1); wait != want/2 {
				t.Errorf("at a rate of %d the next job waits %v", rate, wait)
			}
			time.Sleep(want / 2)
			if _, wait := l.TakeJob(t.Context(), "acme", rate, 1); wait != 0 {
				t.Errorf("at a rate of %d it still waits %v", rate, wait)
			}
		})
	}
}

func TestWithNoCounterJobsGetAShareOfTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := New("a", func() []cluster.Peer { return []cluster.Peer{{Name: "a"}, {Name: "b"}} }, nil, func() string { return "" })
		l.TakeJob(t.Context(), "acme", 10, 100)
		if _, wait := l.TakeJob(t.Context(), "acme", 10, 1); wait != 20*time.Second {
			t.Errorf("the next job waits %v", wait)
		}
	})
}

func TestJobsAndLoneRequestsShareTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := New("a", nil, nil, func() string { return "a" })
		for _, most := range []int{200 + 1, 200, 200} { // the first job comes before the lone requests have used the rate, and must hold none of them up
			taken := 0
			for range 1000 {
				if _, ok := l.Take(t.Context(), "acme", 20, 1); ok {
					taken++
				}
				if _, wait := l.TakeJob(t.Context(), "acme", 20, 1); wait == 0 {
					taken++
				}
				time.Sleep(10 * time.Millisecond)
			}
			if taken > most {
				t.Error(taken, "were taken in 10 s")
			}
		}
	})
}

func TestJobsGetWhatLoneRequestsLeaveOfTheRate(t *testing.T) {
	const rate, seconds = 20, 100
	for _, lines := range []int{1, 5, 19, 100} {
		for _, burst := range []int{10, rate} {
			synctest.Test(t, func(t *testing.T) {
				l, lone, all := New("a", nil, nil, func() string { return "a" }), 0, 0
				for step := range 100 * seconds {
					for i := 0; i < burst && step%100 == 0; i++ {
						if _, ok := l.Take(t.Context(), "acme", rate, 1); ok {
							lone++
						}
					}
					if _, wait := l.TakeJob(t.Context(), "acme", rate, lines); wait == 0 {
						all += lines
					}
					time.Sleep(10 * time.Millisecond)
				}
				if all += lone; lone != burst*seconds || all > rate*(seconds+1)+lines || all < rate*seconds*9/10 {
					t.Errorf("with jobs of %d lines and bursts of %d, %d lone requests were taken, and %d in all", lines, burst, lone, all)
				}
			})
		}
	}
}
