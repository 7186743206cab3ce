package audit

// This file holds all that can't be read to the operator's notices, so that no deletion passes in silence.

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// deletions is given the segments in order.
type deletions struct {
	keyless    map[string]bool      // the tenants that have no key
	erased     map[string]time.Time // when the log last said so of each
	unreadable store.Position       // the last segment whose period has no key
	expired    store.Position       // as the log says
	times      map[uint64]int64     // of the segments that have not expired
	lost       []uint64             // the segments that have only their headers
	givenUp    []logproof.Loss      // as the log says
}

func newDeletions() *deletions {
	return &deletions{keyless: map[string]bool{}, erased: map[string]time.Time{}, times: map[uint64]int64{}}
}

func (d *deletions) extend(report *Report, number uint64, f findings) {
	for _, tenant := range f.keyless {
		d.keyless[tenant] = true
	}
	if f.lost {
		d.lost = append(d.lost, number)
	}
	if f.expired {
		d.unreadable = store.PositionAt(f.time, number)
	}
	d.takeNotices(report, number, f)
	d.times[number] = store.PositionAt(f.time, number).Time
}

func (d *deletions) takeNotices(report *Report, number uint64, f findings) {
	var said logproof.Expiry
	for _, record := range f.notices {
		switch notice := logproof.ParseNotice(record).(type) {
		case logproof.Erasure:
			if f.time.After(d.erased[notice.Tenant]) {
				d.erased[notice.Tenant] = f.time
			}
		case logproof.Expiry:
			said = notice
		case logproof.Switch:
			if f.inPeriod {
				report.Switches = append(report.Switches, Switch{f.time.UTC(), notice.Name, notice.Model, notice.Tenants})
			}
		case logproof.Loss:
			d.takeLoss(report, number, f.time, notice)
		case logproof.LostPiece:
			report.noteLoss(Loss{Time: f.time.UTC(), Piece: notice.Hash, Tenant: notice.Tenant})
		default:
			report.problem("segment %d has a notice of no known kind", number)
		}
	}
	if f.lost && f.expiry.Segment > 0 { // its notice went with it, so the age that its header shows stands for the retention
		said = logproof.Expiry{Segment: f.expiry.Segment, Retention: f.time.Sub(time.Unix(0, f.expiry.Time))}
	}
	if said.Segment > 0 || f.expiry.Segment > 0 {
		d.expire(report, number, f, said)
	}
}

// expire believes a notice only if its segment's header agrees, and the log's own times show that it was due.
func (d *deletions) expire(report *Report, number uint64, f findings, notice logproof.Expiry) {
	last, known := d.times[notice.Segment]
	switch {
	case f.expiry.Segment == notice.Segment && notice.Segment <= d.expired.Segment: // two keepers did the same
	case !known || f.expiry != store.Position{Time: last, Segment: notice.Segment}:
		report.problem("segment %d frees other IDs than its notice says", number)
	case notice.Retention < time.Second || f.time.Sub(time.Unix(0, last)) < notice.Retention:
		report.problem("segment %d deletes segment %d before it is %v old", number, notice.Segment, max(notice.Retention, time.Second))
	default:
		maps.DeleteFunc(d.times, func(segment uint64, _ int64) bool { return segment < notice.Segment })
		d.expired = f.expiry
		if seconds := notice.Retention.Seconds(); report.Retention == 0 || seconds < report.Retention {
			report.Retention = seconds
		}
	}
}

// unexplained describes what can't be read, and has had no notice so far.
func (d *deletions) unexplained() (problems []string) {
	for _, tenant := range slices.Sorted(maps.Keys(d.keyless)) {
		if d.erased[tenant].IsZero() {
			problems = append(problems, fmt.Sprintf("the key of %q is gone, and the log records no erasure of it", tenant))
		}
	}
	if d.unreadable.Segment > d.expired.Segment || d.unreadable.Time > d.expired.Time {
		problems = append(problems, fmt.Sprintf("the outcomes of segment %d are gone, and the log does not record that they expired", d.unreadable.Segment))
	}
	if number := d.unrecorded(); number > 0 {
		problems = append(problems, fmt.Sprintf("segment %d is gone, and the log does not record its loss", number))
	}
	return problems
}

// excuses reports whether the log records a deletion that may have taken the outcomes of what a tenant sent at some time.
func (d *deletions) excuses(tenant string, accepted time.Time) bool {
	return !d.erased[tenant].IsZero() && accepted.Before(d.erased[tenant].Add(clockSkew)) ||
		d.expired.Segment > 0 && !accepted.After(time.Unix(0, d.expired.Time))
}

// clockSkew is how far the clocks of nodes that work may differ.
const clockSkew = 10 * time.Second
