package audit

import "time"

// clockSlack is how far the cluster's clocks may be ahead of the auditor's.
const clockSlack = 24 * time.Hour

func (l Log) within(t time.Time) bool {
	return !t.Before(l.From) && (l.Until.IsZero() || t.Before(l.Until))
}

// dates finds the segments that were made in the period by clocks that were ahead. Such a segment is dated after the
// period, and nothing in it shows that. But when the clocks are mended, the next segment's time has to be raised, and
// that segment keeps the true time. It is given the segments in order.
type dates struct {
	Log
	ahead   []uint64 // the segments that were found
	doubted []uint64 // those dated after the period, since the last one whose time was raised
	future  uint64   // the first that is dated after Now, since the last one whose time was raised
}

func (d *dates) extend(number uint64, f findings) {
	switch {
	case f.head == nil:
	case f.clock != nil && d.within(*f.clock):
		d.ahead, d.doubted = append(d.ahead, d.doubted...), nil
	case f.clock != nil && f.clock.Before(d.From):
		d.doubted = nil
	case f.clock == nil && !d.Until.IsZero() && !f.time.Before(d.Until):
		d.doubted = append(d.doubted, number)
	}
	switch {
	case f.clock != nil && !d.inFuture(*f.clock):
		d.future = 0
	case d.future == 0 && f.clock == nil && d.inFuture(f.time):
		d.future = number
	}
}

func (d *dates) inFuture(t time.Time) bool { return !d.Now.IsZero() && t.Sub(d.Now) > clockSlack }

// finish reports clocks that are ahead, and have made no segment since they were mended.
func (d *dates) finish(report *Report) {
	if d.future > 0 {
		report.problem("segment %d is dated in the future, so its period is unknown until the cluster's clocks are right and it has decided another request", d.future)
	}
}
