package remote

import (
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/admission"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/report"
)

var gateways = []cluster.Role{cluster.Gateway}

// The calls that the elected scheduler answers for gateways.
var (
	GrantCall    = rpc.Method[GrantRequest, GrantReply]{Path: "/scheduler/grant", Callers: gateways, MaxReply: 64 << 20}
	JobCall      = rpc.Method[service.Ask, JobReply]{Path: "/scheduler/job", Callers: gateways}
	ReleaseCall  = rpc.Method[service.Ask, proverapi.None]{Path: "/scheduler/release", Callers: gateways}
	RoomCall     = rpc.Method[RoomRequest, string]{Path: "/scheduler/room", Callers: gateways}
	TrialCall    = rpc.Method[[32]byte, proverapi.None]{Path: "/scheduler/trial", Callers: gateways}
	SnapshotCall = rpc.Method[proverapi.None, report.Snapshot]{Path: "/scheduler/snapshot", Callers: gateways, MaxReply: 16 << 20}
)

// ErrTrial means that the provers could not prove a version.
var ErrTrial = &rpc.Error{Code: "trial", Message: "the trial batch could not be proved"}

// A GrantRequest lists the models that clients have asked for since the last.
type GrantRequest struct {
	Models []Asked
	// These are the processor time that the gateway has used to take work, and to serve its outcomes, for the tenants' bills.
	CoreSeconds, ServingSeconds float64
}

// Asked is one of those models, and how many lone requests for it the gateway had no room for.
type Asked struct {
	Model   [32]byte
	Length  int `cbor:",omitempty"` // as service.QueueOf takes it
	Refused int
}

// A GrantReply has no Grant while a new scheduler is still learning what there is to do, or if it has long not heard the stores.
type GrantReply struct {
	Grant  *admission.Grant
	Status Status
}

// A JobReply has no Verdict while the job's version is being loaded or measured, or whenever a GrantReply would have no Grant.
type JobReply struct{ Verdict *admission.Verdict }

// A RoomRequest lists the versions that are active, and those that would be after a switch, the newest first. The reply says why they would not fit, or is empty.
type RoomRequest struct{ Before, After [][32]byte }

// Status is what every gateway knows of the scheduler.
type Status struct {
	// Scheduler is the elected one's name, or empty if none has been heard from lately.
	Scheduler string
	// FirstGateway is the first by name of those that it hears. They all agree on that one, and it counts the tenants' rates.
	FirstGateway string
	Sealers      []cluster.Peer
	report.Summary
}
