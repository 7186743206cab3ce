package history

// A Harm is one thing that a fault did to one node, from when it began until it was undone.
// Only harms explain lateness: a fault also spends time in preparing, and in checking.
type Harm struct {
	Span
	Kind  HarmKind
	Role  Role
	Index int // among the nodes of its role, from 0
}

// A HarmKind says how much of a node is left.
type HarmKind string

const (
	Stopped  HarmKind = "stopped"  // killed or paused
	Impaired HarmKind = "impaired" // cut off, damaged, full, lying, or with a wrong clock
	// Slowed is steady, and is done to all the stores. Admission must allow for it, so it explains a delay only when it begins.
	Slowed HarmKind = "slowed"
)

// A Role is a kind of node.
type Role string

const (
	Store     Role = "store" // or a server of the database
	Gateway   Role = "gateway"
	Scheduler Role = "scheduler"
	Sealer    Role = "sealer"
	Prover    Role = "prover"
	Server    Role = "server" // the bucket, or Patroni's etcd
)

// AnyGateway is the index of no gateway in particular.
const AnyGateway = -1
