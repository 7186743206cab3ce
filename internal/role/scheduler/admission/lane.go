package admission

import (
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
)

// In-line work goes before all other work, so only a small part of the cluster's time may be spent on it. The scheduler shares that
// part among the versions. Suppose that one tenant floods a version. If the version's room went to whoever asked first, its other
// callers would lose the lane with the flood. So a tenant may use only favour times the room that is still free. Some room is then
// always left for the tenants who use less, and only the excess of the heaviest goes to the ordinary lane. This is a dynamic
// threshold too (see Admit).

// With this favour, a lone tenant may fill 94% of a version's room.
const favour = 16

// InLine is one version's terms in the in-line lane.
type InLine struct {
	// Wait is the longest wait that a lone live request may ask for, and be in line.
	Wait time.Duration
	// Price is the provers' time for one request. The Price in Terms is more if the request's memory is scarcer than that time.
	Price float64
	// Rows is the work, at that price, that could come at once and leave the version within its share of the lane.
	Rows float64
	// Headroom is the work, at the Price in Terms, that all the versions together could add and be on time.
	Headroom float64
}

// A flow is one tenant's requests for one version.
type flow struct {
	model  [32]byte
	tenant string
}

// A lane is one gateway's account of the in-line lane.
type lane struct {
	// The in-line permits that the scheduler may not have heard of take spent of the Headroom, and spentRows of each version's Rows.
	spent     float64
	spentRows map[[32]byte]float64
	// used is the rows that each flow has lately taken.
	used map[flow]float64
}

// take puts a permit in line, if there is room for its requests. Those have so much work of rows.
func (l *lane) take(room InLine, p *Permit, rows float64) bool {
	own, free := flow{p.model, p.tenant}, room.Rows-l.spentRows[p.model]-rows
	if l.spent+p.work > room.Headroom || l.used[own] > favour*free {
		return false
	}
	l.used[own] += rows
	p.Lane, p.rows = service.InLine, rows
	return true
}

func (l *lane) renew(passed time.Duration) {
	l.spent, l.spentRows = 0, map[[32]byte]float64{}
	l.used, _ = faded(l.used, passed)
}
