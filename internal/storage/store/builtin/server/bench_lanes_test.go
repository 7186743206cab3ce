package server_test

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

var (
	inLineRate = flag.Int("in-line", 2400, "in-line requests a second, for BenchmarkLanes")
	loneRate   = flag.Int("lone", 1600, "other lone requests a second")
	lineRate   = flag.Int("lines", 16000, "jobs' lines a second")
	apart      = flag.Duration("apart", 30*time.Millisecond, "the round trip between two stores")
	starveFor  = flag.Duration("starve", 0, "leave the leader this much of every 100 ms, and time only the steps that begin 5 s later")
	downFor    = flag.Duration("down", 0, "freeze the leader for this long, and time only the steps after its return")
	idleJobs   = flag.Int("idle-jobs", 0, "jobs that stay open meanwhile")
)

// waits are the times of some steps, by their names.
type waits struct {
	mu    sync.Mutex
	from  time.Time
	steps map[string][]time.Duration
}

func (w *waits) add(step string, since time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if since.After(w.from) {
		w.steps[step] = append(w.steps[step], time.Since(since))
	}
}

// noise stands for so many encrypted bytes.
func noise(bytes int) []byte {
	data := make([]byte, bytes)
	rand.Read(data)
	return data
}

// BenchmarkLanes puts the peak's mix of 2,000 tenants on three distant stores, from a caller beside their leader. It times each step
// of the in-line work, and counts the leader's processor time.
func BenchmarkLanes(b *testing.B) {
	d := layOut(b, 3).wire().begin()
	leader, config := d.leader(), d.config("gateway-1")
	credentials := must(rpc.LoadCredentials(config))
	config.Name = fmt.Sprint("gateway-", leader) // which chooses its first store
	d.client = builtin.NewClient(config, credentials)
	acceptJob := func(lines int) store.Job {
		u := must(d.client.BeginUpload(d.ctx, fmt.Sprint("insurer-", mathrand.N(2000))))
		piece := store.Piece{Span: store.Span{First: 1, Count: lines}, Hash: must(d.client.PutPiece(d.ctx, u, noise(100*lines)))}
		j := store.Job{
			Key: store.Key{Tenant: u.Tenant, ID: rand.Text()}, ModelName: "fraud", Model: d.version.Model, Class: service.Bulk,
			Accepted: time.Now().UTC(), Upload: u.Number, Lines: lines, Pieces: []store.Piece{piece},
		}
		return must(d.client.AcceptJob(d.ctx, j, d.version)).Job
	}
	var work sync.WaitGroup
	for range 16 {
		work.Go(func() {
			for range *idleJobs / 16 {
				acceptJob(1)
			}
		})
	}
	work.Wait()
	d.network.beside.Store(d.nodes[leader].Name)
	d.network.roundTrip.Store(int64(*apart))

	ctx, stop := context.WithCancel(d.ctx)
	defer stop()
	inLine, w, end := service.WithLane(ctx, service.InLine), &waits{steps: map[string][]time.Duration{}}, time.Now().Add(*loadTime)
	if *starveFor > 0 {
		w.from = time.Now().Add(5 * time.Second)
		defer d.starve(leader, *starveFor)()
	}
	if *downFor > 0 {
		w.from = time.Now().Add(*downFor)
		work.Go(func() { d.pause(leader); time.Sleep(*downFor); d.resume(leader) })
	}
	var decided atomic.Int64
	offer := func(perSecond float64, f func()) {
		work.Go(func() {
			for due := time.Now(); perSecond > 0 && due.Before(end); time.Sleep(time.Until(due)) {
				work.Go(f)
				due = due.Add(time.Duration(mathrand.ExpFloat64() * float64(time.Second) / perSecond))
			}
		})
	}
	accept := func(lane service.Lane, count int) []store.Request {
		requests := make([]store.Request, count)
		for i := range requests {
			r := request(rand.Text()[:12], d.version)
			r.Header.Key.Tenant, r.Codes, r.Lane = fmt.Sprint("insurer-", mathrand.N(1+mathrand.N(2000))), noise(200), lane
			if lane == service.InLine {
				r.Due = r.Accepted.Add(time.Second)
			}
			requests[i] = r
		}
		began := time.Now()
		var accepting sync.WaitGroup
		for _, r := range requests {
			accepting.Go(func() { must(d.client.Accept(service.WithLane(ctx, lane), r, d.version)) })
		}
		if accepting.Wait(); lane == service.InLine {
			w.add("accept", began)
		}
		slices.SortFunc(requests, func(a, b store.Request) int { return strings.Compare(a.Header.Key.Tenant, b.Header.Key.Tenant) })
		return requests
	}
	finish := func(ctx context.Context, f store.Finish) uint64 {
		f.Payload, f.Time = noise(100<<10+300*len(f.Outcomes)), time.Now()
		defer decided.Add(int64(len(f.Outcomes)))
		return must(d.client.Finish(ctx, f))
	}
	go d.client.Follow(ctx, func(c store.Change) {
		if i := slices.IndexFunc(c.Accepted, func(r store.Request) bool { return r.Lane == service.InLine }); i >= 0 {
			w.add("accept+hear", c.Accepted[i].Accepted)
		}
	})
	go func() {
		for filing := time.Tick(2 * time.Second); ctx.Err() == nil; <-filing {
			if ended, _ := d.client.EndedJobs(ctx, store.FileAt); len(ended) > 0 {
				d.client.Finish(ctx, store.Finish{Filed: ended, Time: time.Now(), Period: store.Period{Time: 1 << 40}})
			}
		}
	}()
	cpu := d.metric(leader, "process_cpu_seconds_total")
	const inLineSegments, loneRows, jobLines, jobsInSegment = 15, 800, 2048, 4
	offer(inLineSegments, func() {
		f := results("", accept(service.InLine, *inLineRate/inLineSegments)...)
		began := time.Now()
		number := finish(inLine, f)
		w.add("store", began)
		began = time.Now()
		must(d.client.WaitHead(inLine, number-1))
		must(d.client.EncodedSegment(inLine, number))
		w.add("read", began)
	})
	offer(float64(*loneRate)/loneRows, func() { finish(ctx, results("", accept(service.Ordinary, loneRows)...)) })
	offer(float64(*lineRate)/jobLines/jobsInSegment, func() {
		var f store.Finish
		for range jobsInSegment {
			j := acceptJob(jobLines)
			f.JobsAccepted = append(f.JobsAccepted, j.Accepted)
			for line := range jobLines {
				f.Outcomes = append(f.Outcomes, storetest.Lines(j, line+1).Outcomes...)
			}
		}
		began := time.Now()
		finish(ctx, f)
		w.add("store-bulk", began)
	})
	work.Wait()
	b.ReportMetric(1e6*(d.metric(leader, "process_cpu_seconds_total")-cpu)/float64(decided.Load()), "leader-µs/result")
	stop()
	w.mu.Lock()
	defer w.mu.Unlock()
	for step, times := range w.steps {
		slices.Sort(times)
		b.ReportMetric(float64(times[len(times)/2].Milliseconds()), step+"-p50-ms")
		b.ReportMetric(float64(times[len(times)*99/100].Milliseconds()), step+"-p99-ms")
	}
	if *starveFor == 0 {
		d.stop(d.all()...) // which writes the profiles
	}
}
