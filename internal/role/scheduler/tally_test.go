package scheduler

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyALastingDifferenceCallsForAListing(t *testing.T) {
	tally := tally{patience: tallyPatience}
	var listed []int
	for second := range 300 {
		stored := 11
		if second < 100 && second%5 == 0 {
			stored = 10 // as it should be
		} else if second%7 == 3 {
			stored = 0 // not counted
		}
		if tally.diverged(time.Unix(int64(second), 0), 10, stored) {
			listed = append(listed, second)
		}
	}
	if !slices.Equal(listed, []int{102, 113, 134, 175, 236, 298}) {
		t.Error("it listed at", listed)
	}
}

func TestMomentsOfDifferenceDoNotAddUpAcrossAnIdleSpell(t *testing.T) {
	tally := tally{patience: tallyPatience}
	for hour := range int64(3) {
		if now := time.Unix(3600*hour, 0); tally.diverged(now, 0, 1) || tally.diverged(now, 0, 0) {
			t.Fatal("it listed again")
		}
	}
}
