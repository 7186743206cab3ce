package admission

import (
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
)

// The lane has room for a thousand requests of each of two versions, and the ordinary lane for any number.
func newLane(now time.Time, overflowing map[[32]byte]map[string]bool) *Controller {
	c, terms := &Controller{}, Terms{Price: 0.001, Live: Room{Headroom: 1e6}, Standard: Room{Headroom: 1e6}}
	terms.InLine = InLine{Wait: service.InLineWait, Price: 0.001, Rows: 1, Headroom: 10}
	c.Renew(now, Grant{Terms: map[[32]byte]Terms{{1}: terms, {2}: terms}, OverflowingIn: overflowing})
	return c
}

func call(tenant string, model byte) service.Ask {
	return service.Ask{Tenant: tenant, Model: [32]byte{model}, Count: 1, Within: time.Second}
}

func inLine(c *Controller, now time.Time, ask service.Ask, times int) (n int) {
	for range times {
		if p, _ := c.Admit(now, ask); p.Lane == service.InLine {
			n++
		}
	}
	return n
}

func TestOnlyALoneLiveRequestThatIsDueSoonIsInLine(t *testing.T) {
	now := time.Unix(1000, 0)
	for name, change := range map[string]func(*service.Ask){
		"standard":              func(a *service.Ask) { a.Class = service.Standard },
		"a job":                 func(a *service.Ask) { a.Job = "j" },
		"due later":             func(a *service.Ask) { a.Within = service.InLineWait + 1 },
		"more than the room":    func(a *service.Ask) { a.Count = 1001 },
		"of an overflowing one": func(a *service.Ask) { a.Tenant = "flooder" },
	} {
		c, ask := newLane(now, map[[32]byte]map[string]bool{{1}: {"flooder": true}}), call("a", 1)
		if change(&ask); inLine(c, now, ask, 1) != 0 || inLine(c, now, call("a", 1), 1) != 1 {
			t.Error("wrong lanes beside a request that is", name)
		}
	}
}

func TestOnlyTheHeaviestTenantsExcessLeavesTheLane(t *testing.T) {
	now := time.Unix(1000, 0)
	c := newLane(now, nil)
	if n := inLine(c, now, call("heavy", 1), 5000); n < 900 || n > 1000 {
		t.Errorf("%d of a flood are in line, with room for 1,000", n)
	}
	if light, other := inLine(c, now, call("light", 1), 20), inLine(c, now, call("heavy", 2), 20); light+other < 40 {
		t.Errorf("of 20 each, %d of another tenant and %d for another version are in line", light, other)
	}
}

func TestRequestsThatWereNotRecordedGiveTheirRoomInLineBack(t *testing.T) {
	now := time.Unix(1000, 0)
	c, ask := newLane(now, nil), call("a", 1)
	ask.Count = 900
	p, _ := c.Admit(now, ask)
	ask.Tenant = "b"
	before := inLine(c, now, ask, 1)
	if p.Settle(now, 0); before != 0 || inLine(c, now, ask, 1) != 1 {
		t.Error("900 more fit in line beside the first 900, or not after them")
	}
}
