package load

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// tracedPerSecond bounds the requests that are traced, so that tracing takes little of the nodes' time at any rate.
const tracedPerSecond = 500

// An Account says where live requests waited. Its steps add up to their whole wait.
type Account struct {
	// Traced counts the requests that it is drawn from.
	Traced int    `json:"traced"`
	Steps  []Step `json:"steps"`
}

// A Step's times are the means over the middle tenth of the requests, and over the slowest hundredth.
type Step struct {
	// Name joins several names with "+" if the nodes don't tell those steps apart.
	Name    string  `json:"name"`
	Median  float64 `json:"median_seconds"`
	Slowest float64 `json:"slowest_seconds"`
}

// steps come after "unsent", which is spent in the client's own queues, and "send", which ends when the stores take the request in.
// Each ends with the named span, or with the client's event of that name. "answer" runs from the stores' commit until the client has
// the result. The client then downloads the seal, verifies it, and in a last step, "log", waits for what is missing of the log's proofs.
var steps = []struct{ name, span string }{
	{"record", "record"}, {"batch", "queue"}, {"forward", "forward"}, {"slices", "slices"}, {"joins", "joins"},
	{"await-stack", "await-stack"}, {"stack", "prove"}, {"seal", "seal"}, {"store", "store"},
	{"answer", "answered"}, {"download", "downloaded"}, {"verify", "verified"},
}

// account returns nil if none of the requests has its spans. The run began at start.
func (c *Collector) account(start time.Time, records []record) *Account {
	c.mu.Lock()
	defer c.mu.Unlock()
	records = slices.DeleteFunc(slices.Clone(records), func(r record) bool {
		_, stored := c.spans[r.trace]["store"]
		return r.fate != verified || !stored
	})
	if len(records) == 0 {
		return nil
	}
	slices.SortFunc(records, func(a, b record) int { return cmp.Compare(a.latency, b.latency) })
	n := len(records)
	middle, slowest := records[n*45/100:n*55/100+1], records[n*99/100:]

	// A step ends, for each request, at a time that is measured from the request's arrival.
	a := &Account{Traced: n}
	ended := map[*record]time.Duration{}
	mean := func(part []record, end func(*record) time.Time) (seconds float64) {
		for i := range part {
			r := &part[i]
			until := min(max(end(r).Sub(start)-r.arrival, ended[r]), r.latency)
			seconds += (until - ended[r]).Seconds() / float64(len(part))
			ended[r] = until
		}
		return seconds
	}
	slowest = slices.Clone(slowest) // which may share requests with the middle
	add := func(name string, end func(*record) time.Time) {
		a.Steps = append(a.Steps, Step{name, mean(middle, end), mean(slowest, end)})
	}
	add("unsent", func(r *record) time.Time { return latest(start, c.spans[r.trace]["sent"].end) })
	add("send", func(r *record) time.Time { return c.spans[r.trace]["queue"].start })
	var names []string
	for _, step := range steps {
		names = append(names, step.name)
		if slices.ContainsFunc(records, func(r record) bool { return !c.spans[r.trace][step.span].end.IsZero() }) {
			add(strings.Join(names, "+"), func(r *record) time.Time { return latest(start, c.spans[r.trace][step.span].end) })
			names = nil
		}
	}
	add(strings.Join(append(names, "log"), "+"), func(r *record) time.Time { return start.Add(r.arrival + r.latency) })
	return a
}

func latest(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

// String is a table in milliseconds, with no final newline.
func (a *Account) String() string {
	var b strings.Builder
	all := Step{Name: fmt.Sprintf("all, in %d traces", a.Traced)}
	for _, s := range a.Steps {
		all.Median, all.Slowest = all.Median+s.Median, all.Slowest+s.Slowest
	}
	b.WriteString("median  slowest 1%  (ms)")
	for _, s := range append(slices.Clone(a.Steps), all) {
		fmt.Fprintf(&b, "\n%17.0f %11.0f  %s", 1e3*s.Median, 1e3*s.Slowest, s.Name)
	}
	return b.String()
}
