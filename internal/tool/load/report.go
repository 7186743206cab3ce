package load

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/receipt"
)

// A Report is what one run saw.
type Report struct {
	Tally
	// OfferedSeconds is how long requests kept arriving. ElapsedSeconds runs on to
	// the last answer.
	OfferedSeconds   float64 `json:"offered_seconds"`
	ElapsedSeconds   float64 `json:"elapsed_seconds"`
	DeadlineSeconds  float64 `json:"deadline_seconds"`
	ResultsPerSecond float64 `json:"results_per_second"` // over OfferedSeconds
	BytesSent        int64   `json:"bytes_sent"`
	BytesReceived    int64   `json:"bytes_received"`

	// Fifths splits the requests by their time of arrival. A latency that climbs
	// from one to the next is a backlog that grows.
	Fifths   [5]Tally `json:"fifths"`
	Timeline []Period `json:"timeline"`
	Phases   []Phase  `json:"phases"`
	// Tenants goes from the busiest to the quietest.
	Tenants  []Tally                `json:"tenants"`
	Versions map[receipt.Digest]int `json:"versions"`
	// Groups splits the live requests by their models' groups, and the others into "standard", "files" and "bulk".
	// The requests of Traffic.Sudden are the group "sudden".
	Groups map[string]Group `json:"groups,omitempty"`
	// Errors are the first few behind Failed, Lost and Wrong.
	Errors []string `json:"errors,omitempty"`

	// Waits says where the live requests of each group waited, if the nodes sent their spans.
	Waits    map[string]*Account `json:"waits,omitempty"`
	Recovery *Recovery           `json:"recovery,omitempty"`
	// WarmUp is the requests that were sent before the run, and that count nowhere else.
	WarmUp *Tally `json:"warm_up,omitempty"`
	Costs  *Costs `json:"costs,omitempty"`
	Paid   *Paid  `json:"paid,omitempty"`

	mishap error // of the events
}

// A Group is the requests of one kind.
type Group struct {
	Tally
	Timeline []Period `json:"timeline"`
}

func (r record) group() string {
	if r.sudden {
		return "sudden"
	}
	if r.way == live {
		return r.model.Group
	}
	return wayNames[r.way]
}

func byGroup(records []record) map[string][]record {
	groups := map[string][]record{}
	for _, rec := range records {
		if group := rec.group(); group != "" {
			groups[group] = append(groups[group], rec)
		}
	}
	return groups
}

// A Tally counts requests by their fates. Its latencies are of all that were not
// refused, and one without a good result counts as taking at least twice the deadline.
// They leave out bulk requests, unless there are no others.
type Tally struct {
	Offered  int `json:"offered"`
	Verified int `json:"verified"`
	Refused  int `json:"refused"`
	Failed   int `json:"failed"`
	Lost     int `json:"lost"`
	Wrong    int `json:"wrong"`
	Late     int `json:"late"`
	// RefusedByClient is the part of Refused that the client did not send, since its own queues were full.
	RefusedByClient int `json:"refused_by_client,omitempty"`
	// Of the verified requests that vary in length, Positions sums their own lengths, and Proved those of their classes.
	Positions int `json:"positions,omitempty"`
	Proved    int `json:"proved_positions,omitempty"`

	P50   float64 `json:"p50_seconds"`
	P99   float64 `json:"p99_seconds"`
	P999  float64 `json:"p999_seconds"`
	Worst float64 `json:"worst_seconds"`
}

func (t Tally) latencies() string {
	return fmt.Sprintf("p50 %.2f s, p99 %.2f s, p99.9 %.2f s, worst %.2f s", t.P50, t.P99, t.P999, t.Worst)
}

func (t Tally) refusals() string {
	if t.RefusedByClient == 0 {
		return fmt.Sprintf("%d refused", t.Refused)
	}
	return fmt.Sprintf("%d refused (%d by the client)", t.Refused, t.RefusedByClient)
}

func (t Tally) lengths() string {
	if t.Positions == 0 {
		return ""
	}
	return fmt.Sprintf("; %d positions, proved as %.2f times as many", t.Positions, float64(t.Proved)/float64(t.Positions))
}

func tally(records []record, deadline time.Duration) Tally {
	t := Tally{Offered: len(records)}
	counts := [...]*int{verified: &t.Verified, refused: &t.Refused, failed: &t.Failed, lost: &t.Lost, wrong: &t.Wrong}
	var latencies []float64
	onlyBulk := !slices.ContainsFunc(records, func(r record) bool { return r.way != bulk })
	for _, r := range records {
		if *counts[r.fate]++; r.fate == refused {
			if refusal, ok := errors.AsType[*client.Error](r.err); ok && refusal.ByClient() {
				t.RefusedByClient++
			}
			continue
		}
		if r.fate != verified {
			r.latency = max(r.latency, 2*deadline)
		} else {
			t.Positions, t.Proved = t.Positions+r.length, t.Proved+r.class
		}
		if r.latency > r.way.allowed(deadline) {
			t.Late++
		}
		if r.way != bulk || onlyBulk {
			latencies = append(latencies, r.latency.Seconds())
		}
	}
	if len(latencies) > 0 {
		slices.Sort(latencies)
		rank := func(p float64) float64 { return latencies[int(math.Ceil(p*float64(len(latencies))))-1] }
		t.P50, t.P99, t.P999, t.Worst = rank(0.5), rank(0.99), rank(0.999), rank(1)
	}
	return t
}

func summarize(records []record, offered, elapsed, deadline time.Duration) *Report {
	r := &Report{
		Tally:          tally(records, deadline),
		OfferedSeconds: offered.Seconds(), ElapsedSeconds: elapsed.Seconds(), DeadlineSeconds: deadline.Seconds(),
		Versions: map[receipt.Digest]int{}, Groups: map[string]Group{}, Timeline: timeline(records),
	}
	// A run shorter than its own latency, such as a lone request, has no steady rate.
	r.ResultsPerSecond = float64(r.Verified) / max(r.OfferedSeconds, r.P50, 1e-3)
	var fifths [5][]record
	var tenants [][]record
	for _, rec := range records {
		i := min(4, 5*rec.arrival/max(offered, 1))
		fifths[i] = append(fifths[i], rec)
		for len(tenants) <= rec.tenant {
			tenants = append(tenants, nil)
		}
		tenants[rec.tenant] = append(tenants[rec.tenant], rec)
		if rec.fate == verified {
			r.Versions[rec.version]++
		} else if rec.fate != refused && len(r.Errors) < 5 && !slices.Contains(r.Errors, rec.err.Error()) {
			r.Errors = append(r.Errors, rec.err.Error())
		}
	}
	for i, part := range fifths {
		r.Fifths[i] = tally(part, deadline)
	}
	for _, part := range tenants {
		r.Tenants = append(r.Tenants, tally(part, deadline))
	}
	for name, part := range byGroup(records) {
		r.Groups[name] = Group{tally(part, deadline), timeline(part)}
	}
	return r
}

// Err says whether any request ended otherwise than verified or refused, or any event could not be done.
func (r *Report) Err() error {
	if r.Failed+r.Lost+r.Wrong == 0 {
		return r.mishap
	}
	return fmt.Errorf("%d requests failed, %d were lost and %d were wrong; the first: %s", r.Failed, r.Lost, r.Wrong, r.Errors[0])
}

func (r *Report) String() string {
	var b strings.Builder
	line := func(label, format string, args ...any) {
		fmt.Fprintf(&b, "%-10s %s\n", label, fmt.Sprintf(format, args...))
	}
	perResult := 1 / float64(max(r.Verified, 1))
	line("requests", "%d offered in %.0f s: %d verified, %s, %d failed, %d lost, %d wrong",
		r.Offered, r.OfferedSeconds, r.Verified, r.refusals(), r.Failed, r.Lost, r.Wrong)
	line("rate", "%.1f results/s; the last came at %.1f s%s", r.ResultsPerSecond, r.ElapsedSeconds, r.lengths())
	line("latency", "%s; %d later than %.0f s", r.latencies(), r.Late, r.DeadlineSeconds)
	for _, name := range slices.Sorted(maps.Keys(r.Groups)) {
		g := r.Groups[name]
		line(name, "%d verified, %s; %s%s", g.Verified, g.refusals(), g.latencies(), g.lengths())
	}
	if w := r.WarmUp; w != nil {
		line("warm-up", "%d verified, %d refused; %s; counted nowhere else", w.Verified, w.Refused, w.latencies())
	}
	if r.Recovery != nil {
		line("fault", "%v", r.Recovery)
	}
	for _, name := range slices.Sorted(maps.Keys(r.Waits)) {
		line("wait", "%v of %s", r.Waits[name], name)
	}
	var trend []string
	for _, f := range r.Fifths {
		trend = append(trend, fmt.Sprintf("%.1f/%.1f/%d", f.P50, f.P99, f.Refused))
	}
	line("by fifth", "%s (p50/p99/refused)", strings.Join(trend, "  "))
	line("clients", "%.1f KB sent and %.1f KB received a result", float64(r.BytesSent)*perResult/1e3, float64(r.BytesReceived)*perResult/1e3)
	if c := r.Costs; c != nil {
		for _, role := range c.Roles {
			line(string(role.Role)+"s", "%d nodes: %.5f core-s and %.1f KB sent a result; peak memory %d MiB",
				role.Nodes, role.CoreSeconds*perResult, role.BytesSent*perResult/1e3, role.PeakMemory>>20)
		}
		line("archive", "%.0f bytes a result in each copy; %.0f%% of the rows were padding", c.ArchiveBytes*perResult, 100*c.PaddingRows/max(1, c.PaddingRows+float64(r.Verified)))
		if c.BytesBetweenRegions > 0 {
			line("regions", "%.1f KB between them a result, with packets' headers", c.BytesBetweenRegions*perResult/1e3)
		}
		line("generator", "%.5f core-s a result, not counted below", c.GeneratorCoreSeconds*perResult)
		atLeast := ""
		for _, gap := range c.Incomplete {
			line("incomplete", "%s", gap)
			atLeast = "at least "
		}
		line("all roles", "%s%.5f core-seconds per verified result; %.1f cores busy; %.1f KB between nodes a result",
			atLeast, c.CoreSecondsPerResult, c.CoreSeconds/r.ElapsedSeconds, c.BytesBetweenNodes*perResult/1e3)
	}
	for i, s := range r.Phases {
		if len(r.Phases) > 1 {
			line(fmt.Sprint("phase ", i+1), "%v", s)
		}
	}
	if r.Paid != nil {
		line("paid", "%v", r.Paid)
	}
	return strings.TrimSuffix(b.String(), "\n")
}
