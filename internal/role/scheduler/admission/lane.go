package admission

import (
	"math"
	"time"
)

// In-line work goes before all other work, so only a small part of the cluster's time may be spent on it. Suppose that one tenant
// floods a name with a target of 1 s, or that many tenants flood a dear version. If the lane's room went to whoever asked first,
// every other caller would lose the lane with them. So a version may use only favour times the room that is still free, and
// a tenant only favour times the room that is still free to that version. Some room is then always left for those who use less,
// and only the excess of the heaviest goes to the ordinary lane. This is the dynamic threshold again (see Admit), on two levels.

// With this favour, a lone version may fill 94% of the lane, and a lone tenant 89%.
const favour = 16

// A LaneRoom is the in-line lane's room, in work at the versions' RowPrices.
type LaneRoom struct {
	// Free is what all the versions have left. It is negative if the lane holds too much, as after the loss of a zone.
	Free float64
	// Fair is what one version may use, however much the other versions have taken.
	Fair float64
}

// A flow is one tenant's requests for a version, or with no tenant all the version's requests.
type flow struct {
	model  [32]byte
	tenant string
}

// A lane is one gateway's view of the in-line lane, in seconds of rows.
type lane struct {
	// LaneRoom is the granted room. Free leaves out the permits that the scheduler may not have heard of.
	LaneRoom
	// used is what each flow has lately taken.
	used map[flow]float64
}

// take reports whether a tenant may add so many seconds of a version's rows to the lane, and if so counts them as used.
func (l *lane) take(model [32]byte, tenant string, rows float64) bool {
	version, own := flow{model: model}, flow{model, tenant}
	freeToVersion := max((favour*l.Free-l.used[version])/(favour+1), l.Fair-l.used[version]) - rows
	if l.used[own] > favour*freeToVersion {
		return false
	}
	l.used[version] += rows
	l.used[own] += rows
	return true
}

func (l *lane) renew(passed time.Duration, room LaneRoom) {
	const negligible = 1e-7
	if l.LaneRoom = room; l.used == nil {
		l.used = map[flow]float64{}
	}
	left := math.Exp(-max(0, passed.Seconds()) / demandPeriod)
	for f, rows := range l.used {
		if l.used[f] = rows * left; rows*left < negligible {
			delete(l.used, f)
		}
	}
}
