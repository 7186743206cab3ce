package load

import (
	"math"
	"slices"
	"testing"
	"time"

	"go.opentelemetry.io/otel/trace"
)

func TestWorkBesideAndSuddenRequestsLeaveTheMainTrafficAsItIs(t *testing.T) {
	models := []Model{{Share: 1, Group: "in-line"}, {Share: 1, Group: "beside", Beside: true}}
	traffic := Traffic{
		Rates: []float64{300}, Duration: time.Minute, Burst: 1, JobLines: 1000,
		Sudden: 200, Beside: map[string]float64{"live": 75, "bulk": 500}, BesideTenants: 2,
	}
	counts, last := map[string]float64{}, time.Duration(0)
	for _, call := range traffic.plan(5, models) {
		r := call[0]
		counts[r.group()] += float64(len(call))
		if r.arrival < last || r.model.Beside != (r.tenant >= 3) || r.sudden && r.arrival != 30*time.Second || r.way == bulk && !r.model.Beside {
			t.Fatalf("after %v came %+v", last, r)
		}
		last = r.arrival
	}
	alone := Traffic{Rates: []float64{300}, Duration: time.Minute, Burst: 1}.plan(3, models)
	if counts["in-line"] != float64(len(alone)) || counts["sudden"] != 200 || math.Abs(counts["beside"]/4500-1) > 0.05 || math.Abs(counts["bulk"]/30_000-1) > 0.05 {
		t.Errorf("got %v, and %d alone", counts, len(alone))
	}
}

func TestAnAccountAddsUpAndJoinsTheStepsThatNodesDoNotTellApart(t *testing.T) {
	c, start := &Collector{spans: map[trace.TraceID]map[string]interval{}}, time.Now()
	var records []record
	for i := range 200 {
		r, stall := record{arrival: time.Duration(i) * time.Second}, 0
		if i%100 == 7 {
			stall = 64
		}
		at := func(seconds int) time.Time { return start.Add(r.arrival + time.Duration(seconds)*time.Second) }
		_, r.trace = c.follow(t.Context())
		c.spans[r.trace] = map[string]interval{"queue": {at(1), at(3)}, "prove": {at(3), at(7 + stall)}, "seal": {end: at(15 + stall)}, "store": {end: at(31 + stall)},
			"sent": {end: at(1).Add(-time.Second / 4)}, "answered": {end: at(63 + stall)}, "downloaded": {end: at(66 + stall)}, "verified": {end: at(71 + stall)}}
		r.latency = time.Duration(78+stall) * time.Second
		records = append(records, r)
	}
	want := []Step{{"unsent", 0.75, 0.75}, {"send", 0.25, 0.25}, {"record+batch", 2, 2}, {"forward+slices+joins+await-stack+stack", 4, 68}, {"seal", 8, 8}, {"store", 16, 16},
		{"answer", 32, 32}, {"download", 3, 3}, {"verify", 5, 5}, {"log", 7, 7}}
	a := c.account(start, append(records, record{fate: refused}))
	if a.Traced != 200 || !slices.EqualFunc(a.Steps, want, func(a, b Step) bool {
		return a.Name == b.Name && math.Abs(a.Median-b.Median)+math.Abs(a.Slowest-b.Slowest) < 1e-6
	}) {
		t.Errorf("got %+v", a)
	}
}

func TestServiceIsNormalOnlyAfterItsWorstWaitAndItsRefusals(t *testing.T) {
	// The fault is at 10 s, and shows at 16 s. Requests then wait until 20 s, and are refused until 22 s.
	var records []record
	for at := time.Duration(0); at < 30*time.Second; at += 100 * time.Millisecond {
		r := record{arrival: at, latency: time.Second, model: &Model{}}
		if at >= 16*time.Second && at < 20*time.Second {
			r.latency += 20*time.Second - at
		} else if at >= 20*time.Second && at < 22*time.Second {
			r.fate = refused
		}
		records = append(records, r, record{arrival: at, latency: time.Hour, model: &Model{Beside: true}})
	}
	r := recovery(records, 10*time.Second, 30*time.Second, 90*time.Second)
	if r.Before.P99 != 1 || r.After.Worst != 5 || r.After.Refused != 20 || r.NormalAfterSeconds == nil || *r.NormalAfterSeconds != 12 {
		t.Errorf("got %v", r)
	}
	if r := recovery(records, 10*time.Second, 25*time.Second, 90*time.Second); r.NormalAfterSeconds != nil {
		t.Errorf("three good seconds gave %v", r)
	}
}
