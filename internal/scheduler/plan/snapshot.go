package plan

import "encoding/hex"

// A Snapshot shows an operator what the scheduler is doing. Its times are in
// seconds.
type Snapshot struct {
	// Backlog is how long the provers need for the batches in flight.
	Backlog float64      `json:"backlog_seconds"`
	Models  []ModelView  `json:"models"`
	Provers []ProverView `json:"provers"`
	Batches []BatchView  `json:"batches"`

	// Open counts the requests with no outcome, and Oldest is the first one's age.
	Open      int           `json:"open"`
	Oldest    float64       `json:"oldest_seconds"`
	Latencies []LatencyView `json:"latencies"`
}

// A ModelView is one version's queue and capacity.
type ModelView struct {
	Commitment string  `json:"commitment"`
	Queued     int     `json:"queued"`
	Room       int     `json:"room"`
	Capacity   float64 `json:"capacity_per_second"`
}

// A ProverView is one live prover.
type ProverView struct {
	Name  string `json:"name"`
	Tasks int    `json:"tasks"`
	Slots int    `json:"slots"`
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

// Snapshot describes the machine as of its last event.
func (m *Machine) Snapshot() Snapshot {
	s := Snapshot{Backlog: m.backlog(), Models: []ModelView{}, Provers: []ProverView{}, Batches: []BatchView{}}
	s.Open, s.Oldest, s.Latencies = len(m.open), m.oldest(), m.recentLatencies()
	for _, v := range m.versions {
		room := m.room(v)
		s.Models = append(s.Models, ModelView{hex.EncodeToString(v.model[:]), len(v.queue), max(0, room.Free), room.Rate})
	}
	for _, p := range m.live {
		s.Provers = append(s.Provers, ProverView{
			p.name, len(p.attempts), p.slots, max(0, -m.age(p.ban.until)), max(0, -m.age(p.rest.until)),
		})
	}
	for _, b := range m.batches {
		view := BatchView{b.ID, hex.EncodeToString(b.Model[:]), b.Rows, b.Requests, b.Trial(), m.age(b.oldest), nil}
		for _, t := range b.tasks {
			view.Tasks = append(view.Tasks, t.view())
		}
		s.Batches = append(s.Batches, view)
	}
	return s
}

func (t *task) view() TaskView {
	view := TaskView{Kind: t.kind.String(), Index: t.index, State: "waiting"}
	if t.kind != Run {
		view.Children = t.batch.version.layout.Nodes[t.index].Children
	}
	if t.answer != nil {
		view.State, view.Provers = "done", []string{t.author.name}
		return view
	}
	for _, a := range t.attempts {
		view.Provers = append(view.Provers, a.prover.name)
		if view.State = "running"; t.attempts[0].late {
			view.State = "late"
		}
	}
	return view
}
