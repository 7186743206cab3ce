package bucket

import (
	"testing"
	"time"
)

func TestOnlyATransferThatKeepsFailingBesideOthersIsStuck(t *testing.T) {
	probe, small, large := Transfer{Name: "probe"}, writing("segments/1", 10), writing("segments/2", 1000)
	// Each story has a letter for each second. The probe succeeds in those of a small letter.
	for story, stuck := range map[string]bool{
		"fff":        false,
		"ffff":       true,
		"fFFFFFFF":   false, // an outage
		"fFFFFFFFff": false, // and its end
		"ffffs":      true,  // a smaller write says nothing
		"ffffl":      false,
		"ffff....":   false, // nobody tries it any more
	} {
		s, now := troubles{failing: map[Transfer]failing{}}, time.Now()
		for _, event := range story {
			now = now.Add(time.Second)
			if event != 'F' {
				s.note(probe, nil, now, now)
			}
			switch event {
			case 'f', 'F':
				s.note(large, ErrNoAnswer, now, now)
			case 's':
				s.note(small, nil, now, now)
			case 'l':
				s.note(large, nil, now, now)
			}
		}
		if got := s.stuck(now); (got == large) != stuck {
			t.Errorf("after %s, %+v is stuck", story, got)
		}
	}
}
