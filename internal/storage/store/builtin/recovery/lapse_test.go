package recovery

import (
	"testing"
	"time"
)

func TestAGuarantorGivesUpEachPromiseThatMayHaveLapsed(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(1000+second, 0) }
	add := func(r *Renewals, own, theirs int64, nonce Nonce, forGood bool) bool {
		return r.Add(1, Renewal{nonce, at(theirs).UnixNano(), forGood}, at(own), at(own), 30*time.Second)
	}
	for name, c := range map[string]struct {
		forGood     bool
		confirmed   int64
		own, theirs int64
		nonce       Nonce
		lapsed      bool
	}{
		"a quick restart":                            {own: 20, theirs: 20},
		"a slow one":                                 {own: 26, theirs: 26, lapsed: true},
		"a long pause":                               {own: 500, theirs: 500, nonce: 7},
		"another promise":                            {own: 500, theirs: 500, nonce: 9, lapsed: true},
		"the guarantor's clock stood still":          {own: 1, theirs: 40, lapsed: true},
		"the other's clock stood still":              {own: 40, theirs: 1, lapsed: true},
		"the other's clock was set back":             {own: 1, theirs: -500, lapsed: true},
		"a promise for good":                         {forGood: true, own: 500, theirs: 500},
		"a quick restart after its next recovery":    {forGood: true, confirmed: 500, own: 520, theirs: 520},
		"and a slow restart after its next recovery": {forGood: true, confirmed: 500, own: 526, theirs: 526, lapsed: true},
	} {
		var r Renewals
		if add(&r, 0, 0, 7, c.forGood); c.confirmed > 0 {
			r.Confirmed(at(c.confirmed))
			add(&r, c.confirmed-1, c.confirmed-1, 0, true) // an answer that was held up
		}
		if add(&r, c.own, c.theirs, c.nonce, c.nonce == 0) != c.lapsed {
			t.Errorf("%s: lapsed should be %v", name, c.lapsed)
		}
	}
}
