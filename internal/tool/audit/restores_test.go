package audit

import (
	"slices"
	"testing"
)

func TestAnAuditNamesARestoreThatCutItsPeriodShort(t *testing.T) {
	h := hourly(3)
	h.Current.Counter++
	for range 2 { // the second time, the restored cluster has made a segment
		for until, want := range map[int][]uint64{2: nil, 5: {4}} {
			period := Log{From: hour(1), Until: hour(until)}
			for _, r := range []*Report{serving(h).expect(t, "", period), (&running{History: h}).expect(t, "", period)} {
				if !slices.Equal(r.Restores, want) {
					t.Errorf("of %d segments, until hour %d: the restores are %v", h.Size(), until, r.Restores)
				}
			}
		}
		h.Fail(hour(9), "acme", "later")
	}
}
