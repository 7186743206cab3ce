package plan

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
)

// A dayPhase is a step of bench's scene "day". Its rate is reached gradually, and stands for so many hours.
type dayPhase struct {
	rate, hours float64
	reclaim     bool
}

var dayPhases = []dayPhase{
	{100, 8, false}, {667, 0.25, false}, {667, 0.125, true}, {667, 0.125, true}, {667, 15, false}, {10_000, 0.125, false}, {10_000, 0.125, false}, {667, 0.25, false},
}

// A paidDay is that scene, on provers that are all so many times slower than a Zen 5.
type paidDay struct {
	slowness, proverCores float64
	// cores are declared, and no rate passes highest.
	cores   int
	highest float64
	phase   time.Duration
}

// A dayPlayer offers a day's requests: of every 100, 24 are in line, and the others go to the 60M model.
type dayPlayer struct {
	*autoscaled
	large *simModel
	// owed are the lines of each class that have not made up a job yet.
	owed map[service.Class]float64
}

func (d paidDay) start(tb testing.TB, seed uint64) *dayPlayer {
	provers := with(faults{stall: 0.005, reports: true}, separate(3, d.proverCores))
	for i, p := range provers {
		p.zone, p.taskCores = fmt.Sprint(i), 4
	}
	s := newCluster(tb, seed, prompt, provers)
	s.bias, s.piecesAtOnce = d.slowness, 4
	s.sealTime, s.sealers, s.commitTime, s.rowTime = 120*time.Millisecond, make([]time.Time, 3), 20*time.Millisecond, 5*time.Microsecond
	for id := range byte(inLineModels) {
		m := stacked(id, 0.05, 0.0004, 1, 1)
		m.Resident = 2 << 20
		s.mustPublish(m)
	}
	large := sixtyMillion(inLineModels)
	s.mustPublish(large)
	s.config.Limits.Cores, s.config.StoringOverlap = d.cores, 8
	s.handOver()
	a := scaling(s, following, d.proverCores)
	a.boot, a.taskCores = 6*time.Second, 4
	return &dayPlayer{a, large, map[service.Class]float64{}}
}

// second offers requests at a rate for one second.
func (p *dayPlayer) second(rate float64) {
	const jobLines = 500
	for end := p.now.Add(time.Second); p.now.Before(end); p.advance() {
		for range p.arrivals(0.24 * rate) {
			p.submitAs(p.anyOf(tenants), p.models[p.anyOf(inLineModels)], service.Live, time.Second)
		}
		for range p.arrivals(0.06 * rate) {
			p.submitAs(p.anyOf(tenants), p.large, service.Live, 2*time.Second)
		}
		for range p.arrivals(0.1 * rate) {
			p.submitAs(p.anyOf(tenants), p.large, service.Standard, deadline)
		}
		for _, job := range []struct {
			class  service.Class
			share  float64
			within time.Duration
		}{{service.Standard, 0.2, deadline}, {service.Bulk, 0.4, 24 * time.Hour}} {
			for p.owed[job.class] += job.share * rate * step.Seconds(); p.owed[job.class] >= jobLines; p.owed[job.class] -= jobLines {
				if tenant := p.anyOf(tenants); p.submitJob(tenant, p.large, job.class, jobLines, job.within) == nil {
					p.refuse(tenant, p.large, job.class, jobLines)
				}
			}
		}
	}
}

// A dayOutcome is what a day paid its provers for a result, and what its clients saw.
type dayOutcome struct {
	paid, refused float64
	phases        string
}

func (d paidDay) play(tb testing.TB, seed uint64) (o dayOutcome) {
	p, from := d.start(tb, seed), dayPhases[0].rate
	p.play(30*time.Second, func(float64) { p.second(from) })
	var results float64
	var phases strings.Builder
	for _, phase := range dayPhases {
		if p.reset(); phase.reclaim {
			p.reclaim()
		}
		to := min(phase.rate, d.highest)
		p.play(d.phase, func(done float64) { p.second(from + done*(to-from)) })
		cores, rate := p.paid/d.phase.Seconds(), (from+to)/2
		o.paid, o.refused, results, from = o.paid+phase.hours*cores, o.refused+sum(p.refused), results+phase.hours*rate, to
		live := func(large bool) float64 {
			return p.waits(func(k kind) bool { return k.class == service.Live && (k.model == inLineModels) == large }).p99
		}
		fmt.Fprintf(&phases, "\n%5.0f a second: %5.1f cores paid, %5.1f busy; p99 %.2f s in line, %.2f live, %2.0f standard; %.0f refused; %.1f stacks a second; figures %v",
			rate, cores, p.coreSeconds/d.phase.Seconds(), live(false), live(true), p.waitsOf(service.Standard).p99, sum(p.refused), float64(p.stacks)/d.phase.Seconds(), p.figures)
		for _, why := range p.whyRefused {
			if why != "" {
				phases.WriteString("\n    " + why)
				break
			}
		}
	}
	o.paid, o.phases = o.paid/results, phases.String()
	return o
}

// Some seeds refuse a few standard jobs before the first new provers have been timed. Of 460,000 requests, 1% is 4,600.
func TestASurgeOfFifteenTimesInFortySecondsRefusesUnderOnePercent(t *testing.T) {
	t.Parallel()
	const day, surge = 667, 10_000
	p := paidDay{slowness: 1, proverCores: 4, cores: 160}.start(t, 1)
	p.play(time.Minute, func(float64) { p.second(day) })
	p.reset()
	p.play(40*time.Second, func(done float64) { p.second(day + done*(surge-day)) })
	p.play(25*time.Second, func(float64) { p.second(surge) })
	if sum(p.refused) > 4600 || len(p.bought) > 24 {
		t.Error(p.autoscaled)
	}
}

func TestOneLargeJobIsNotTakenForASurge(t *testing.T) {
	a := newSmallExchange(t, 0)
	before, lines := following(a.planner), 20_000
	if a.submitJob(0, a.models[0], service.Standard, lines, deadline) == nil {
		t.Fatal("the job was refused")
	}
	most := 0
	a.play(time.Minute, func(float64) {
		a.trade(time.Second, 40, 60)
		most = max(most, following(a.planner))
	})
	if most > before+2 {
		t.Errorf("the figure went from %d to %d", before, most)
	}
}

func BenchmarkPaidDay(b *testing.B) {
	for _, d := range []paidDay{{1, 4, 160, 10_000, 40 * time.Second}, {1, 4, 160, 10_000, 4 * time.Minute}, {2, 4, 24, 1500, 40 * time.Second}} {
		b.Run(fmt.Sprintf("slowness=%v,cores=%d,phase=%v", d.slowness, d.cores, d.phase), func(b *testing.B) {
			for b.Loop() {
				o := d.play(b, 1)
				fmt.Println(o.phases)
				b.ReportMetric(o.paid, "paid-core-s/result")
				b.ReportMetric(o.refused, "refused")
			}
		})
	}
}
