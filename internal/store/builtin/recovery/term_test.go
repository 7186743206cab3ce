package recovery

import (
	"testing"
	"time"
)

func TestAGuarantorGivesAPromiseUpBeforeItLapses(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(1000+second, 0) }
	renewal := func(second int64, forGood bool) Renewal { return Renewal{at(second).UnixNano(), forGood} }
	begin := func(forGood bool) *Renewals {
		r := ExpectRenewals(1<<1, 30*time.Second, at(0))
		r.Add(1, at(0), renewal(0, forGood))
		return &r
	}
	if r := begin(false); r.Overdue(at(20)) || r.Add(1, at(20), renewal(20, false)) || r.Overdue(at(40)) {
		t.Error("a promise that was renewed in time is given up")
	}
	if !begin(false).Overdue(at(26)) {
		t.Error("a promise is kept until the end of its term")
	}
	if !begin(false).Add(1, at(1), renewal(40, true)) {
		t.Error("a guarantor whose clock has stood still keeps a promise")
	}
	if !begin(false).Add(1, at(1), renewal(-500, true)) {
		t.Error("a clock that was set back vouches for one that may have stood still")
	}
	r := begin(true)
	if r.Overdue(at(500)) || r.Add(1, at(500), renewal(500, false)) || r.Overdue(at(900)) {
		t.Error("a promise that was made for good is given up")
	}
	r.Confirmed(at(900))
	if r.Add(1, at(899), renewal(899, true)); r.Overdue(at(920)) || !r.Overdue(at(926)) {
		t.Error("a round does not begin a new term")
	}
	if r.Add(1, at(901), renewal(901, false)) {
		t.Error("the time before a round counts against the first renewal after it")
	}
}
