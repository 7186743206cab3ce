package load

import (
	"errors"
	"math"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/telemetry"
	"github.com/sliceproof/sliceproof/receipt"
)

func TestTrafficHasItsMeanBurstsAndSkew(t *testing.T) {
	traffic := Traffic{Rates: []float64{100, 400}, Duration: 5 * time.Minute, Burst: 3, Skew: 1}
	var steps [2]float64
	var tenants [40]float64
	inBursts := 0.0
	for at, tenant := range traffic.arrivals(len(tenants)) {
		steps[at/traffic.Duration]++
		tenants[tenant]++
		if s := at % burstPeriod; s > 12500*time.Millisecond && s < 17500*time.Millisecond {
			inBursts++
		}
	}
	for name, ratio := range map[string]float64{
		"first step": steps[0] / 30_000, "second step": steps[1] / 120_000,
		"bursts": inBursts / 75_000, "skew": tenants[0] / tenants[3] / 4,
	} {
		if math.Abs(ratio-1) > 0.04 {
			t.Errorf("%s: %.3f of what was asked", name, ratio)
		}
	}
}

func TestAPlanHasItsSharesOfClassesAndWholeJobs(t *testing.T) {
	traffic := Traffic{Rates: []float64{5000}, Duration: time.Minute, Burst: 1, Standard: 0.1, InFiles: 0.2, Bulk: 0.5, JobLines: 2000}
	models := []Model{{Share: 3}, {Share: 1}}
	var byWay [4]float64
	first, short := 0.0, 0
	for _, call := range traffic.plan(40, models) {
		r := call[0]
		byWay[r.way] += float64(len(call)) / 300_000
		if r.model == &models[0] {
			first += float64(len(call)) / 300_000
		}
		if r.way < inFile && len(call) != 1 || len(call) > 2000 {
			t.Fatalf("a call of %d %s requests", len(call), wayNames[r.way])
		}
		if r.way >= inFile && len(call) < 2000 {
			short++
		}
	}
	for w, want := range [...]float64{live: 0.2, standard: 0.1, inFile: 0.2, bulk: 0.5} {
		if math.Abs(byWay[w]-want) > 0.01 {
			t.Errorf("%s has %.3f of the requests", wayNames[w], byWay[w])
		}
	}
	if math.Abs(first-0.75) > 0.015 || short > 2 {
		t.Errorf("the first model has %.3f of the requests, and %d jobs are short", first, short)
	}
}

func TestBulkIsNotLateAndHidesNoOtherLatency(t *testing.T) {
	m := &Model{Group: "busy"}
	r := summarize([]record{{model: m, latency: time.Second}, {model: m, way: bulk, latency: time.Hour}}, time.Second, time.Hour, 90*time.Second)
	if r.Late != 0 || r.Worst != 1 || r.Groups["bulk"].Worst != 3600 || r.Groups["busy"].Offered != 1 {
		t.Errorf("got %+v", r)
	}
}

func TestFailuresCountAsLateAndRefusalsApart(t *testing.T) {
	records := make([]record, 100)
	busy, quiet := &Model{Group: "busy"}, &Model{Group: "quiet"}
	for i := range records {
		records[i] = record{model: busy, latency: time.Second}
	}
	records[0] = record{model: quiet, fate: refused}
	records[1] = record{model: quiet, fate: failed, err: errors.New("no luck")}
	r := summarize(records, 10*time.Second, 11*time.Second, 90*time.Second)
	want := Tally{Offered: 100, Verified: 98, Refused: 1, Failed: 1, Late: 1, P50: 1, P99: 180, P999: 180, Worst: 180}
	if r.Tally != want || r.ResultsPerSecond != 9.8 || r.Err() == nil {
		t.Errorf("got %+v, %v", r, r.Err())
	}
	if b, q := r.Groups["busy"], r.Groups["quiet"]; b.Tally != (Tally{Offered: 98, Verified: 98, P50: 1, P99: 1, P999: 1, Worst: 1}) || q.Refused != 1 || q.Late != 1 {
		t.Errorf("got %+v", r.Groups)
	}
}

func TestOverdueRequestsAreToldByStage(t *testing.T) {
	stages := []uint32{over, accepted, over, submitted, accepted, answered, accepted}
	r := &run{Config: Config{Deadline: time.Minute}, prefix: "x", stages: make([]atomic.Uint32, len(stages))}
	records := make([]record, len(stages))
	for i, s := range stages {
		records[i].arrival = time.Duration(i) * time.Second
		r.stages[i].Store(s)
	}
	for now, want := range map[time.Duration]string{
		61 * time.Second: "",
		66 * time.Second: "past the deadline: 0 not yet sent, 1 sent and not accepted, 2 accepted and without a result, 1 not yet compared; the oldest, load-x-1, by 5s",
	} {
		if got := r.overdue(records, now); got != want {
			t.Errorf("at %v: %q", now, got)
		}
	}
}

func TestAScoreUnlikeTheModelsIsWrong(t *testing.T) {
	m, err := importer.Import(synth.Generate(synth.Demo))
	if err != nil {
		t.Fatal(err)
	}
	card := &receipt.Card{Outputs: []receipt.Port{{Name: "score", Datatype: "UINT8", Shape: []int{1, 1}}}}
	claim := receipt.Claim{Codes: make([]byte, synth.Demo.Inputs)}
	truth := m.Run([][]byte{claim.Codes})[0][0]
	r := &run{scores: make(chan score, 2)}
	var records [2]record
	for i := range records {
		records[i].model = &Model{Versions: map[receipt.Digest]*model.Model{{}: m}}
		result := &client.Result{Result: receipt.Result{Outputs: card.Dequantize([]byte{truth + byte(i)})}}
		r.scores <- score{card, claim, result, &records[i]}
	}
	close(r.scores)
	if r.checkScores(); records[0].fate != verified || records[1].fate != wrong {
		t.Errorf("got %+v", records)
	}
}

// Here the model takes a second for each score, and every line's result is in at once.
func TestASlowCheckOfTheScoresMakesNoLineLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lines = 4 * checkRows
		r := newRun(Config{}, lines)
		r.start = time.Now()
		var checking sync.WaitGroup
		checking.Go(func() {
			for range r.scores {
				time.Sleep(time.Second)
			}
		})
		job := &call{run: r, records: make([]record, lines), stages: r.stages, claims: make([]receipt.Claim, lines)}
		for range lines {
			job.end(&client.Result{}, nil)
		}
		close(r.scores)
		checking.Wait()
		if took := job.records[lines-1].latency; took > 0 {
			t.Errorf("the last line is said to have taken %v", took)
		}
	})
}

func TestTheMeterFollowsANodeThroughARestart(t *testing.T) {
	var n meteredNode
	for _, u := range []usage{{100, 5, 50, 9, 1, 0}, {101, 7, 70, 9, 3, 1}, {200, 8, 10, 3, 0, 0}, {200, 9, 15, 4, 5, 2}} {
		n.add(u)
	}
	if want := (usage{cpu: 11, sent: 35, peak: 9, archived: 7, padding: 3}); n.spent != want {
		t.Errorf("got %+v, want %+v", n.spent, want)
	}
}

func TestCostsCountANewNodeWholeAndNameWhatIsMissing(t *testing.T) {
	m := &Meter{layout: &deploy.Layout{Dir: t.TempDir()}, http: http.DefaultClient, began: time.Unix(1000, 0), mostReplicas: 2}
	m.watch([]deploy.Node{{Name: "added", Role: cluster.Prover}, {Name: "crashed", Role: cluster.Prover}})
	reading := func(started, cpu float64) map[string]float64 {
		return map[string]float64{"process_start_time_seconds": started, "process_cpu_seconds_total": cpu}
	}
	added, crashed := m.nodes[0], m.nodes[1]
	added.take(reading(1010, 4), nil, m.began)
	added.stopExpected = true
	for _, values := range []map[string]float64{reading(900, 50), reading(900, 52), reading(1020, 1)} {
		crashed.take(values, nil, m.began)
	}
	c := m.Costs(t.Context(), 1) // which finds that neither answers any more
	want := []string{
		"the database and the bucket are not counted",
		"crashed stopped or fell silent, so its work after its last reading is not counted",
		"2 provers are not in the cluster's folder, and reported no cost",
	}
	if c.CoreSeconds != 7 || !slices.Equal(c.Incomplete, want) {
		t.Errorf("got %+v", c)
	}
}

func TestTheMeterReadsANodesMetrics(t *testing.T) {
	registry := telemetry.NewRegistry()
	state := prometheus.NewGaugeVec(prometheus.GaugeOpts{Name: "state"}, []string{"of"})
	state.WithLabelValues("open requests").Set(7)
	registry.MustRegister(state)
	server := httptest.NewServer(promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	defer server.Close()

	m, node := &Meter{http: server.Client()}, deploy.Node{Metrics: server.URL}
	values, err := m.scrape(t.Context(), node)
	if err != nil || values[`state{of="open requests"}`] != 7 {
		t.Errorf("got %v, %v", values, err)
	}
	// No Go program runs in under a megabyte, and this test is far from a terabyte.
	if u := usageOf(values); runtime.GOOS == "linux" && (u.started == 0 || u.peak < 1<<20 || u.peak > 1<<40) {
		t.Errorf("got %+v", u)
	}
}

func TestGeneratorsShareTheCalls(t *testing.T) {
	traffic := Traffic{Rates: []float64{1000}, Duration: 10 * time.Second, Burst: 1, Bulk: 0.5, JobLines: 100}
	models := []Model{{Share: 1}}
	left := map[time.Duration]int{}
	for _, call := range traffic.plan(3, models) {
		left[call[0].arrival] += len(call)
	}
	for traffic.Parts = 3; traffic.Part < 3; traffic.Part++ {
		for _, call := range traffic.plan(3, models) {
			if left[call[0].arrival] -= len(call); call[0].tenant != traffic.Part {
				t.Fatalf("generator %d calls as tenant %d", traffic.Part, call[0].tenant)
			}
		}
	}
	for at, n := range left {
		if n != 0 {
			t.Fatalf("the call at %v was not made just once", at)
		}
	}
}

func TestRequestsBesideFollowTheRamps(t *testing.T) {
	traffic := Traffic{Rates: []float64{100, 900, 400}, Duration: 50 * time.Second, Ramp: true, Burst: 1, Beside: map[string]float64{"standard": 100}}
	traffic.Limit(500)
	var counts [3]float64
	for _, call := range traffic.plan(1, []Model{{Share: 1}, {Share: 1, Beside: true}}) {
		counts[call[0].arrival/traffic.Duration] += 1 / traffic.Duration.Seconds()
	}
	for phase, want := range []float64{200, 600, 900} {
		if mean := traffic.meanRate(phase); mean != want || math.Abs(counts[phase]/want-1) > 0.03 {
			t.Errorf("phase %d has %.0f a second, and is said to have %v, not %v", phase, counts[phase], mean, want)
		}
	}
}

func TestADayWeighsItsPhasesByTheirHours(t *testing.T) {
	at := func(seconds int) time.Time { return time.Unix(int64(seconds), 0) }
	m := &Meter{paid: []instalment{{at(0), Payment{1000, 0}}, {at(5), Payment{1020, 5}}, {at(15), Payment{1060, 15}}, {at(20), Payment{1160, 20}}}}
	r := &Report{Tally: Tally{Verified: 600}, Phases: []Phase{
		{Tally: Tally{Offered: 100, Verified: 100}, Rate: 10, from: at(0), to: at(10), length: 10 * time.Second, hours: 20},
		{Tally: Tally{Offered: 1000, Verified: 500}, Rate: 100, from: at(10), to: at(20), length: 10 * time.Second, hours: 4},
	}}
	m.Pay(r)
	// Five cores for 20 hours and thirteen for 4. What is refused pays for nothing.
	want := Paid{Payment{160, 20}, 180.0 / 600, (5*20 + 13*4) / float64(10*20+50*4)}
	if *r.Paid != want || r.Phases[1].PaidCores != (Payment{12, 1}) {
		t.Errorf("got %+v and %+v, want %+v", *r.Paid, r.Phases[1].PaidCores, want)
	}
}
