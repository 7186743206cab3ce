package scheduler

import (
	"testing"
	"time"
)

func TestTheBillAddsUpWhatTheNodesSpend(t *testing.T) {
	b, now := newBill(), time.Now()
	for _, total := range []float64{1000, 1003, 1002, 1004, 1, 3} { // before the term, overtaken, and after a restart
		b.hearTotal("gateway-1", total)
	}
	b.hearProver(now, "prover-1", 2*time.Second, 4)
	if costs := b.charge([]float64{0.25, 0.5}, []int{0, 0}); costs[0] != 2*time.Second || costs[1] != 4*time.Second {
		t.Errorf("a quarter and a half of 8 core-seconds are %v", costs)
	}
	if rest := b.charge([]float64{1}, []int{0})[0]; rest != 2*time.Second {
		t.Errorf("the last quarter is %v", rest)
	}
}

func TestAProverBillsNoMoreThanItsCoresCouldSpend(t *testing.T) {
	b, now := newBill(), time.Now()
	b.hearProver(now, "liar", -time.Hour, 4)
	for i := range 1001 {
		b.hearProver(now.Add(time.Duration(i)*100*time.Millisecond), "liar", time.Hour, 4)
	}
	if cost := b.charge([]float64{1}, []int{0})[0].Round(time.Second); cost != 4*(100*time.Second+reportSpan) {
		t.Errorf("4 cores were billed %v for 100 s", cost)
	}
}

func TestNobodyPaysForAnIdleNight(t *testing.T) {
	b, now := newBill(), time.Now()
	b.charge([]float64{1}, []int{1})
	for second := range 8 * 3600 {
		b.hearTotal("gateway-1", 0.1*float64(second))
		b.passSecond(now, true)
	}
	if cost := b.charge([]float64{1}, []int{0})[0]; cost > idleFades/10 { // of 48 core-minutes
		t.Errorf("the first batch pays %v", cost)
	}
}

func TestTheNextTenantDoesNotPayForServingAJob(t *testing.T) {
	b := newBill()
	b.hearServing("gateway-1", 0)
	job := b.charge([]float64{1}, []int{100_000})[0]
	b.hearServing("gateway-1", 5*100_000*servingSeconds) // since it is downloaded again and again
	if next := b.charge([]float64{1}, []int{1})[0]; job.Round(time.Second) != 10*time.Second || next > time.Millisecond {
		t.Errorf("the job pays %v, and the next request %v", job, next)
	}
}

func TestNobodyPaysForWarmingUp(t *testing.T) {
	b, now := newBill(), time.Now()
	for _, after := range []string{"the start", "a trial"} {
		b.hearProver(now, "prover "+after, 2*time.Second, 4)
		b.passSecond(now, true)
		if cost := b.charge([]float64{1}, []int{1})[0]; cost > time.Millisecond {
			t.Errorf("after %s the first request pays %v", after, cost)
		}
		b.charge([]float64{1}, []int{0})
	}
}
