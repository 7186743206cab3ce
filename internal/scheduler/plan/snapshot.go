package plan

// A Snapshot shows an operator what the scheduler is doing. Its times are in
// seconds.
type Snapshot struct {
	// Backlog is how long the provers need for the batches in flight.
	Backlog float64      `json:"backlog_seconds"`
	Models  []ModelView  `json:"models"`
	Provers []ProverView `json:"provers"`
	Batches []BatchView  `json:"batches"`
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
