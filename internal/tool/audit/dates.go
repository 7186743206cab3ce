package audit

import "time"

// clockSlack is how far the cluster's clocks may be ahead of the auditor's.
const clockSlack = 24 * time.Hour

func (l Log) within(t time.Time) bool {
	return !t.Before(l.From) && (l.Until.IsZero() || t.Before(l.Until))
}

// dates finds the segments that were made by clocks that were ahead. Such a segment is dated after the period, and
// nothing in it shows that. But it was made before the next segment, whose clock may have been mended.
//
// It is given the segments in order. Whatever an operator writes for their clocks, a segment that is new to the auditor
// is counted, or is said to be earlier than the period, or is followed by a date at which a later period will count it.
type dates struct {
	Log
	ahead   []uint64 // the segments that were found to be of the period
	doubted []uint64 // those dated after the period, since the last that was not
	unseen  int      // the outcomes of the doubted that are new to the auditor
	future  uint64   // the first that is dated after Now, since the last that was not
}

func (d *dates) extend(report *Report, number uint64, f findings) {
	if f.head == nil {
		return
	}
	if !f.inPeriod {
		d.doubted, d.unseen = append(d.doubted, number), d.unseen+f.unseen
	}
	switch {
	case f.clock.Before(d.From):
		report.Earlier += d.unseen
		d.doubted, d.unseen = nil, 0
	case d.within(f.clock):
		d.ahead, d.doubted, d.unseen = append(d.ahead, d.doubted...), nil, 0
	}
	if d.Now.IsZero() || f.clock.Sub(d.Now) <= clockSlack {
		d.future = 0
	} else if d.future == 0 {
		d.future = number
	}
}

// finish reports clocks that are ahead, and have made no segment since they were mended.
func (d *dates) finish(report *Report) {
	if d.future > 0 {
		report.problem("segment %d is dated in the future, so its period is unknown until the cluster's clocks are right and it has decided another request", d.future)
	}
}
