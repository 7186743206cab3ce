package plan

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"
)

func zzRun(t *testing.T, seed uint64, speed float64) *sim {
	provers := with(faults{stall: 0.005, reports: true}, separate(8, 4))
	for _, p := range provers {
		p.taskCores, p.host.speed, p.host.paging = 4, speed, 0.5
		p.memory = 12 << 30
	}
	if speed < 0 {
		host := &simHost{name: "h", cores: 22, speed: -speed, paging: 0.5, hidden: true}
		for _, p := range provers {
			p.host = host
		}
	}
	s := newCluster(t, seed, prompt, provers)
	s.sealTime, s.sealers, s.commitTime = 150*time.Millisecond, make([]time.Time, 2), 30*time.Millisecond
	s.mustPublish(coldSixtyMillion().withMemos())
	offer := func(d time.Duration, rate float64) {
		for end := s.now.Add(d); s.now.Before(end); s.advance() {
			for range s.arrivals(rate) {
				s.submit(s.anyOf(tenants), s.models[0])
			}
		}
	}
	for range 1 {
		offer(12500*time.Millisecond, 320)
		offer(5*time.Second, 800)
		offer(12500*time.Millisecond, 320)
	}
	s.drain()
	return s
}

func TestZZ(t *testing.T) {
	line := fmt.Sprintf("%8s", os.Getenv("ZZON"))
	for _, speed := range []float64{0.3, 0.35, 0.4, -0.45, -0.5, -0.55} {
		var p []float64
		cost := 0.0
		for seed := range uint64(12) {
			s := zzRun(t, seed, speed)
			p, cost = append(p, s.quantile(0.99)), cost+s.cost()
		}
		slices.Sort(p)
		line += fmt.Sprintf(" | %v: %4.1f %4.1f c%.1f", speed, p[6], p[11], 1000*cost/12)
	}
	fmt.Println(line)
}

func TestYY(t *testing.T) { fmt.Println(zzRun(t, 1, 0.37)) }

func TestFloods(t *testing.T) {
	line := fmt.Sprintf("%6s", os.Getenv("ZZON"))
	for k := range 2 {
		var p []float64
		for seed := range uint64(6) {
			s := newInLineSim(t, seed, prompt.Target)
			if k == 0 {
				s.serve(90*time.Second, s.flood(s.notes, 0, prompt.Target, s.sameTenants))
			} else {
				s.serve(time.Minute, s.flood(s.large, 0, prompt.Target, s.otherTenants))
			}
			s.drain()
			p = append(p, s.inLine().p99)
		}
		line += fmt.Sprintf(" %.1f", p)
	}
	fmt.Println(line)
}

func TestXX(t *testing.T) {
	s := newInLineSim(t, 2, prompt.Target)
	s.serve(time.Minute, s.flood(s.large, 0, prompt.Target, s.otherTenants))
}
