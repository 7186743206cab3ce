package judge

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/test/checker/history"
)

// Figures says how much a run tried, and how the cluster did. Times are in seconds.
type Figures struct {
	Seconds                    float64 // of load
	Calls, Unanswered          int
	Duplicates, Conflicts      int // answers to a key that was known to be taken
	Switches, SwitchesUnknown  int
	Faults                     map[string]int
	Offered, Accepted, Refused int // requests
	Done, Failed               int
	Lateness                   Lateness
	Late                       []Stretch
	// Interrupted requests were open during a restore or a go-on, so what was seen of them is void.
	Interrupted int
	Receipts    int // that were verified, repeats included
	// Latency runs from a request's first submission that was not refused, until
	// its client has the outcome.
	P50, P99, Worst float64
	// Steady is the results a second in the last three quarters of the load.
	Steady float64
	// Gaps is the longest times in which no request was accepted.
	Gaps []Gap
	// SmallTenants is the part of their requests that the smaller half had accepted.
	SmallTenants float64
	// Memory is, for each role, the most MiB that a node held in each quarter of the load.
	Memory map[string]*[4]int
	Costs  Costs
	Calm   Calm
	Tokens Tokens
}

// A Gap is a time without acceptance, and the faults that were in force.
type Gap struct {
	Began   time.Time
	Seconds float64
	During  []string
}

func (t *trial) figures(requests []*request) Figures {
	f := Figures{Seconds: (t.Load.To - t.Load.From).Seconds(), Calls: len(t.Calls), Switches: len(t.Switches), Faults: map[string]int{}, Memory: t.memory()}
	for _, s := range t.Switches {
		f.SwitchesUnknown += count(s.Exit == 3)
	}
	for _, fault := range t.Faults {
		f.Faults[fault.Name]++
	}
	var taken []*request
	var latencies, acceptances []time.Duration
	offered, accepted := map[string]int{}, map[string]int{}
	steady := history.Span{From: t.Load.From + (t.Load.To-t.Load.From)/4, To: t.Load.To}
	for _, r := range requests {
		f.countCalls(r)
		if !slices.ContainsFunc(r.calls, submits) {
			continue
		}
		offered[r.Tenant]++
		if f.Offered++; r.exists == nil {
			f.Refused++
			continue
		}
		accepted[r.Tenant]++
		if f.Accepted++; r.exists.Kind == history.Put && r.exists.Status == http.StatusAccepted {
			acceptances = append(acceptances, r.exists.To)
		}
		taken = append(taken, r)
		if r.decided == nil {
			continue
		}
		life := history.Span{From: r.firstSent(), To: r.decided.To}
		interrupted := slices.ContainsFunc(t.Losses, life.Overlaps)
		f.Interrupted += count(interrupted)
		latency, done := r.decided.To-r.firstSent(), !isFailure(r.decided)
		if !interrupted && (t.Sweep == 0 || r.exists.From < t.Sweep) { // or it landed after its client was told no, and left
			latencies = append(latencies, latency)
		}
		f.Done, f.Failed = f.Done+count(done), f.Failed+count(!done)
		if done && steady.From < r.decided.To && r.decided.To < steady.To {
			f.Steady += 1 / (steady.To - steady.From).Seconds()
		}
	}
	if slices.Sort(latencies); len(latencies) > 0 {
		at := func(percent int) float64 { return latencies[(len(latencies)*percent+99)/100-1].Seconds() }
		f.P50, f.P99, f.Worst = at(50), at(99), at(100)
	}
	f.Lateness, f.Late = t.lateness(taken, t.Load), t.lateStretches(taken)
	f.Gaps, f.SmallTenants = t.gaps(acceptances), smallHalf(offered, accepted)
	return f
}

func (f *Figures) countCalls(r *request) {
	for _, c := range r.calls {
		m := meaningOf(c)
		f.Unanswered += count(m == unknown)
		f.Conflicts += count(m == conflict)
		f.Duplicates += count(submits(c) && c != r.exists && (m == pending || m == decided))
		f.Receipts += count(c.Proved != nil)
	}
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}

func (t *trial) gaps(acceptances []time.Duration) (gaps []Gap) {
	acceptances = slices.DeleteFunc(acceptances, func(at time.Duration) bool { return at < t.Load.From || at > t.Load.To })
	acceptances = append(acceptances, t.Load.From, t.Load.To)
	slices.Sort(acceptances)
	spans := make([]history.Span, len(acceptances)-1)
	for i := range spans {
		spans[i] = history.Span{From: acceptances[i], To: acceptances[i+1]}
	}
	slices.SortFunc(spans, func(a, b history.Span) int { return cmp.Compare(b.To-b.From, a.To-a.From) })
	for _, s := range spans[:min(5, len(spans))] {
		gaps = append(gaps, Gap{Began: t.Began.Add(s.From), Seconds: (s.To - s.From).Seconds(), During: t.faultsDuring(s)})
	}
	return gaps
}

func (t *trial) faultsDuring(s history.Span) (names []string) {
	for _, fault := range t.Faults {
		if fault.Overlaps(s) {
			names = append(names, fault.Name)
		}
	}
	return names
}

func smallHalf(offered, accepted map[string]int) float64 {
	tenants := slices.SortedFunc(maps.Keys(offered), func(a, b string) int { return cmp.Or(offered[a]-offered[b], cmp.Compare(a, b)) })
	var sent, taken int
	for _, tenant := range tenants[:len(tenants)/2] {
		sent, taken = sent+offered[tenant], taken+accepted[tenant]
	}
	return float64(taken) / float64(max(sent, 1))
}

func (t *trial) memory() map[string]*[4]int {
	peaks := map[string]*[4]int{}
	for _, m := range t.Memory {
		if role, _, _ := strings.Cut(m.Node, "-"); t.Load.From <= m.At && m.At < t.Load.To {
			peaks[role] = cmp.Or(peaks[role], new([4]int))
			peak := &peaks[role][4*(m.At-t.Load.From)/(t.Load.To-t.Load.From)]
			*peak = max(*peak, int(m.Bytes)>>20)
		}
	}
	return peaks
}

func (f Figures) String() string {
	var b strings.Builder
	row := func(label, format string, args ...any) {
		fmt.Fprintf(&b, "%-10s "+format+"\n", append([]any{label}, args...)...)
	}
	row("requests", "%d offered in %.0f s: %d accepted, %d refused; %.1f%% of the small tenants' accepted", f.Offered, f.Seconds, f.Accepted, f.Refused, 100*f.SmallTenants)
	row("outcomes", "%d done, %d on time, %d failed; %.1f results/s when steady; %d receipts verified", f.Done, f.Lateness.OnTime, f.Failed, f.Steady, f.Receipts)
	row("latency", "p50 %.1f s, p99 %.1f s, worst %.1f s", f.P50, f.P99, f.Worst)
	row("lateness", "%v", f.Lateness)
	row("excuses", "some fault or its recovery could explain a delay for %.0f%% of the load's time", 100*f.Costs.Excused)
	for _, s := range f.Late {
		row("late", "%v", s)
	}
	if f.Interrupted > 0 {
		row("restores", "%d requests were open during one, and have no latency", f.Interrupted)
	}
	row("calls", "%d, of which %d duplicates, %d conflicts and %d with no answer or 503", f.Calls, f.Duplicates, f.Conflicts, f.Unanswered)
	row("switches", "%d, of which %d with an unknown effect", f.Switches, f.SwitchesUnknown)
	if c := f.Calm; c.Schedulers != nil {
		row("calm", "under %v, the worst in %.1f s: %v", c.Schedulers, c.Worst, c.Lateness)
	}
	if k := f.Tokens; k.Revoked > 0 {
		row("tokens", "%d revoked, %d of them with a gateway untold; %d uses were let in and %d turned away", k.Revoked, k.Untold, k.LetIn, k.TurnedAway)
	}
	var faults []string
	total := 0
	for _, name := range slices.Sorted(maps.Keys(f.Faults)) {
		faults, total = append(faults, fmt.Sprintf("%s %d", name, f.Faults[name])), total+f.Faults[name]
	}
	row("faults", "%d %v", total, strings.Join(faults, ", "))
	for _, g := range f.Gaps {
		row("gap", "%.2f s with no acceptance from %s %s", g.Seconds, g.Began.Format("15:04:05.0"), strings.Join(g.During, ", "))
	}
	for _, role := range slices.Sorted(maps.Keys(f.Memory)) {
		row("memory", "%s: %v MiB at most, by quarters", role, *f.Memory[role])
	}
	return b.String()
}
