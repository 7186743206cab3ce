package convoy

import (
	"math"
	"slices"
	"testing"
)

// A stack takes 0.2 s and 0.04 s a unit, seal included. Its steps have never strayed from their forecasts.
func steadyCluster() *Cluster {
	c := &Cluster{Shared: 12, Times: steady(), Answer: 0.06, Tick: 0.025}
	for units := 1; units <= 12; units++ {
		seconds := 0.2 + 0.04*float64(units)
		c.Stacks = append(c.Stacks, Stack{Units: units, Time: seconds, Cost: seconds})
	}
	return c
}

func steady() (s Spread) {
	for range 200 {
		s.Add(1, 1)
	}
	return s
}

// small is a batch of a model that is ready for its stack in 0.05 s, on six provers.
func small(age, flow float64) Batch {
	return Batch{
		Requests: 1 + int(age*flow), Flow: flow, Age: age, Open: age, Wait: 1, Leads: steady(),
		Classes: []Class{{Rows: 16, Units: 1, Lead: 0.05, Busy: 0.05 / 6, Cost: 0.05}, {Rows: 256, Units: 1, Lead: 0.06, Busy: 0.06 / 6, Cost: 0.06}},
	}
}

// dear is a batch that can't be on time.
func dear(age float64) Batch {
	return Batch{Requests: 40, Flow: 75, Age: age, Open: age, Wait: 1, Leads: steady(), Classes: []Class{{Rows: 256, Units: 2, Lead: 1.2, Busy: 4.0 / 6, Cost: 4}}}
}

func slow(b Batch) Batch {
	b.Wait, b.Classes = 2, []Class{{Rows: 256, Units: 1, Lead: 0.3, Cost: 0.06}}
	return b
}

func held(b Batch) Batch {
	b.Held = true
	return b
}

func TestWhoClosesTogether(t *testing.T) {
	for name, c := range map[string]struct {
		batches []Batch
		want    []int
	}{
		"batches of one age share a stack":                    {[]Batch{small(0.4, 100), small(0.4, 100)}, []int{0, 1}},
		"the most urgent leads":                               {[]Batch{small(0.3, 100), small(0.4, 100)}, []int{1, 0}},
		"a young batch of a busy version stays open":          {[]Batch{small(0.6, 100), small(0.01, 100)}, []int{0}},
		"a young batch that will not grow goes along":         {[]Batch{small(0.5, 100), small(0.01, 0)}, []int{0, 1}},
		"a member is added that saves much and delays little": {[]Batch{small(0.65, 100), small(0.6, 100)}, []int{0, 1}},
		"no member is added that makes the first very late":   {[]Batch{small(0.65, 100), slow(small(0.6, 100))}, []int{0}},
		"a late batch makes no other late":                    {[]Batch{dear(0.9), small(0.3, 0)}, []int{0}},
		"a held batch does not lead, but may go along":        {[]Batch{held(small(0.4, 100)), small(0.3, 100)}, []int{1, 0}},
		"a held batch that is dear does not delay another":    {[]Batch{held(dear(0.6)), small(0.3, 100)}, []int{1}},
	} {
		var got []int
		for _, m := range steadyCluster().Plan(c.batches).Members {
			got = append(got, m.Batch)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestAConvoyClosesAtTheLastMomentThatIsOnTime(t *testing.T) {
	plan := steadyCluster().Plan([]Batch{small(0.2, 100), small(0.2, 100)})
	if want := 1 - 0.2 - 0.06 - 0.28 - 0.06; math.Abs(plan.CloseIn-want) > 0.001 || plan.Members[0].Late > 0 {
		t.Errorf("it should close in %.3f s: %+v", want, plan)
	}
}

func TestStacksAreSmallerWhenEachUnitTakesLonger(t *testing.T) {
	batches, c := slices.Repeat([]Batch{small(0.1, 100)}, 12), steadyCluster()
	quick := len(c.Plan(batches).Members)
	for i := range c.Stacks {
		c.Stacks[i].Time += 0.06 * float64(i)
	}
	if slow := len(c.Plan(batches).Members); slow < 2 || slow >= quick || quick == len(batches) {
		t.Errorf("%d of 12 share a quick stack, and %d a slow one", quick, slow)
	}
}

func TestABatchThatCannotBeOnTimeStillStaysOpen(t *testing.T) {
	if plan := steadyCluster().Plan([]Batch{dear(0)}); plan.CloseIn < 0.3 || plan.Members[0].Late == 0 {
		t.Errorf("%+v", plan)
	}
}

// The seal takes longer and longer, until the target is far out of reach.
func TestSlowerStepsNeverMultiplyTheConvoys(t *testing.T) {
	stacksASecond := func(longer float64) float64 {
		c := steadyCluster()
		for i := range c.Stacks {
			c.Stacks[i].Time, c.Stacks[i].Cost = c.Stacks[i].Time+longer, c.Stacks[i].Cost+longer
		}
		const versions = 6
		plan := c.Plan(slices.Repeat([]Batch{small(0, 50)}, versions))
		return versions / float64(len(plan.Members)) / plan.CloseIn
	}
	for longer := 0.0; longer < 2; longer += 0.01 {
		if stacks := stacksASecond(longer); stacks > 6 {
			t.Fatalf("with steps that take %.2f s longer there are %.1f stacks a second, against %.1f", longer, stacks, stacksASecond(0))
		}
	}
}

// Distant stores put half a second just out of reach.
func TestOnlyAnIdleClusterClosesEarlyForATargetOutOfReach(t *testing.T) {
	open := func(provers, taken, wait float64) float64 {
		c, b := steadyCluster(), small(0, 400)
		c.Answer, c.Taken, b.Wait, b.Classes = 0.2, taken, wait, []Class{{Rows: 256, Units: 1, Lead: 0.06, Busy: 0.06 / provers, Cost: 0.06}}
		return c.Plan(slices.Repeat([]Batch{b}, 6)).CloseIn
	}
	if few, many, busy := open(6, 0, 0.5), open(48, 0, 0.5), open(48, 0.85, 0.5); min(few, busy) < 0.29 || many > 0.11 {
		t.Errorf("a batch stays open for %.2f s on 6 provers, %.2f s on 48, and %.2f s if those are busy", few, many, busy)
	}
	if least := open(1000, 0, 0.01); least < 0.09 {
		t.Errorf("under a target of 10 ms a batch stays open for only %.3f s", least)
	}
}

func TestABusyVersionsBatchesFollowEachOtherInASmallClass(t *testing.T) {
	b := small(0.5, 1000)
	b.Classes = append(b.Classes, Class{Rows: 1024, Units: 4, Lead: 0.4, Cost: 0.4})
	if class := b.Classes[steadyCluster().Plan([]Batch{b}).Members[0].Class]; class.Rows != 256 {
		t.Errorf("%d requests close in a class of %d rows", b.Requests, class.Rows)
	}
}

func TestOneStallHardlyMovesASpreadButASlowerMachineDoes(t *testing.T) {
	s := steady()
	s.Add(100, 1)
	if seconds, deviation := s.Of(1); seconds+deviations*deviation > 1.05 {
		t.Errorf("after one stall a step is given %.2f s and deviates by %.2f", seconds, deviation)
	}
	for range 40 {
		s.Add(2, 1)
	}
	if seconds, _ := s.Of(1); math.Abs(seconds-2) > 0.2 {
		t.Errorf("after 40 steps of 2 s, the next is given %.2f s", seconds)
	}
}
