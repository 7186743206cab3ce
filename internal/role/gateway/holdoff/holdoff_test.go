package holdoff

import (
	"fmt"
	"testing"
	"time"
)

func TestCallersWhoWaitComeBackAtTheRate(t *testing.T) {
	s := Schedule{MaxWait: 15 * time.Second}
	var due [120][]string // by second
	for caller := range 14000 {
		due[0] = append(due[0], fmt.Sprint(caller%2000))
	}
	for second, tenants := range due[:100] {
		if second > 0 && len(tenants) > 2*Rate {
			t.Errorf("%d come back in second %d", len(tenants), second)
		}
		for _, tenant := range tenants {
			again := second + 1 + int(s.Next(time.Unix(int64(second), 0), tenant)/time.Second)
			due[again] = append(due[again], tenant)
		}
	}
}

func TestAFloodLengthensOnlyItsOwnTenantsWait(t *testing.T) {
	s := Schedule{MaxWait: 15 * time.Second}
	now := time.Unix(0, 0)
	if s.Next(now, "light"); s.Flooded(now) {
		t.Error("one refusal is a flood")
	}
	for range 100000 {
		s.Next(now, "heavy")
	}
	if light, heavy := s.Next(now, "light"), s.Next(now, "heavy"); light > time.Second || heavy < s.MaxWait/2 {
		t.Errorf("the light tenant waits %v, and the heavy one %v", light, heavy)
	}
	if !s.Flooded(now) || s.Flooded(now.Add(time.Minute)) {
		t.Error("a flood is not seen, or never ends")
	}
}
