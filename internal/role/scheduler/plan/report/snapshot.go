package report

import (
	"cmp"
	"encoding/hex"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

// A Snapshot shows an operator what the scheduler is doing. Its times are in
// seconds.
type Snapshot struct {
	// Backlog is how long the provers need for the open requests.
	Backlog float64      `json:"backlog_seconds"`
	Models  []ModelView  `json:"models"`
	Provers []ProverView `json:"provers"`
	Batches []BatchView  `json:"batches"`

	// ProversWanted is for an autoscaler.
	ProversWanted int `json:"provers_wanted"`
	// ProversMissing is how many of those it has long failed to bring, within the declared cores.
	ProversMissing int `json:"provers_missing"`

	// Open counts the requests with no outcome, and Oldest is the age of the first that is not bulk.
	Open        int            `json:"open"`
	OpenByClass map[string]int `json:"open_by_class"`
	Oldest      float64        `json:"oldest_seconds"`
	Latencies   []LatencyView  `json:"latencies"`
	// OpenJobs is set by the driver.
	OpenJobs int `json:"open_jobs"`
}

// A ModelView is one version's queue and capacity.
type ModelView struct {
	Commitment string  `json:"commitment"`
	Queued     int     `json:"queued"`
	Room       int     `json:"room"`
	Capacity   float64 `json:"capacity_per_second"`
	// Refused says why no prover can take the version, if clients ask for it and none can.
	Refused string `json:"refused,omitempty"`
}

// A ProverView is one live prover.
type ProverView struct {
	Name    string `json:"name"`
	Zone    string `json:"zone"`
	Release string `json:"release"`
	Tasks   int    `json:"tasks"`
	Slots   int    `json:"slots"`
	// Cores is the prover's own word.
	Cores int `json:"cores"`
	// Speed is in proportion to the work that it does in a second.
	Speed float64 `json:"speed"`
	// Banned and Resting are how much longer it gets no work: for cheating, and
	// for not delivering.
	Banned  float64 `json:"banned_seconds,omitempty"`
	Resting float64 `json:"resting_seconds,omitempty"`
}

// A BatchView is one batch in flight.
type BatchView struct {
	ID       string `json:"id"`
	Model    string `json:"model"`
	Rows     int    `json:"rows"`
	Slices   int    `json:"slices"`
	Requests int    `json:"requests"`
	Trial    bool   `json:"trial,omitempty"`
	// Age is that of its oldest request.
	Age   float64    `json:"age_seconds"`
	Tasks []TaskView `json:"tasks"`
}

// A TaskView is one chunk of a batch's forward pass, or one node of its tree.
type TaskView struct {
	Kind     string `json:"kind"`
	Index    int    `json:"index"`
	Children []int  `json:"children,omitempty"`
	// State is "waiting", "running", "late" or "done".
	State string `json:"state"`
	// Provers are those who are working on it, or the one who did it.
	Provers []string `json:"provers,omitempty"`
}

// Snapshot describes the planner as of its last event.
func (r *Reporter) Snapshot() Snapshot {
	s := Snapshot{Backlog: r.batcher.Outstanding().Total, Models: []ModelView{}, Provers: []ProverView{}, Batches: []BatchView{}}
	s.Open, s.Oldest, s.Latencies = r.requests.Len(), r.requests.Oldest(r.clock.Now).Seconds(), r.history.recent(r.clock.Now)
	s.OpenByClass = map[string]int{}
	for class := range service.Classes {
		open := 0
		for _, v := range r.catalog.Versions {
			open += v.Queue.OpenIn(class)
		}
		s.OpenByClass[class.String()] = open
	}
	s.ProversWanted, s.ProversMissing = r.demand.Wanted(), r.demand.Missing()
	grant := r.headroom.Grant(1)
	for _, v := range r.catalog.Versions {
		if !v.IsLongest() {
			continue
		}
		view := ModelView{Commitment: hex.EncodeToString(v.Model[:])}
		for _, length := range v.Lengths() {
			view.Queued, view.Refused = view.Queued+length.Queue.Len(), cmp.Or(length.Refusal, view.Refused)
		}
		if terms := grant.Terms[v.Model]; terms.Price > 0 {
			view.Room = int(max(0, terms.Live.Headroom/terms.Price+1))
			view.Capacity = float64(v.Menu.Steady.Rows) / v.Menu.Steady.Busy
		}
		s.Models = append(s.Models, view)
	}
	for _, prover := range r.fleet.Live() {
		ban, rest := prover.Suspension(r.clock.Now)
		s.Provers = append(s.Provers, ProverView{
			prover.Name, prover.Zone, prover.Release, len(prover.Jobs()), prover.AllottedSlots(), prover.Cores, r.meter.Speed(prover.Name), ban.Seconds(), rest.Seconds(),
		})
	}
	for _, b := range r.work.UnderWay() {
		view := BatchView{b.ID, hex.EncodeToString(b.Model[:]), b.Rows, b.Slices, b.Requests, b.Trial(), r.clock.Since(b.Began()).Seconds(), nil}
		for _, t := range b.Tasks {
			view.Tasks = append(view.Tasks, taskView(t))
		}
		s.Batches = append(s.Batches, view)
	}
	return s
}

func taskView(t *workload.Task) TaskView {
	view := TaskView{Kind: t.Kind.String(), Index: t.Index, State: "waiting"}
	if t.Kind != shape.Run {
		view.Children = t.Batch.Class.Cut.Nodes[t.Index].Children
	}
	if answer, author := t.Batch.Ledger.Answer(t.Task); answer != nil {
		view.State, view.Provers = "done", []string{author}
		return view
	}
	for _, a := range t.Attempts {
		view.State, view.Provers = "running", append(view.Provers, a.Prover.Name)
	}
	if len(t.Attempts) > 0 && t.Attempts[0].Job.Late {
		view.State = "late"
	}
	return view
}
