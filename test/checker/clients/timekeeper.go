package clients

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"time"

	"github.com/sliceproof/sliceproof/test/checker/history"
)

// Clients that are short of processor time see outcomes late, and so can't tell whether the cluster was.
// The timekeeper is a process of its own, at a higher priority if that is allowed. It makes one request for each
// fifty of the load, drawn in the same way, and does nothing but wait for their outcomes.
const (
	sampleShare   = 1.0 / 50
	minSampleRate = 2
)

// orders is all that the timekeeper is told. It stops when its input ends.
type orders struct {
	Origin   time.Time // of the run's clock
	Layout   Layout
	Tenants  []string
	Model    Model
	Setup    history.Setup
	Traffic  Traffic
	Load     time.Duration // when it began
	Patience time.Duration
}

// StartTimekeeper runs this program's command "timekeeper". end waits for its last outcomes, and records its calls.
func (c *Clients) StartTimekeeper(t Traffic, load time.Duration) (end func() error, err error) {
	self, err := thisProgram()
	if err != nil {
		return nil, err
	}
	var out, complaints bytes.Buffer
	cmd := exec.CommandContext(c.life, "nice", "-n", "-15", self, "timekeeper")
	cmd.Stdout, cmd.Stderr = &out, &complaints
	in, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	err = json.NewEncoder(in).Encode(orders{c.Origin(), c.layout, c.tenants, c.model, c.setup, t, load, c.Patience})
	return func() error {
		var kept history.History
		if err := errors.Join(in.Close(), cmd.Wait(), json.Unmarshal(out.Bytes(), &kept)); err != nil {
			return fmt.Errorf("the timekeeper: %w: %s", err, &complaints)
		}
		for _, call := range kept.Calls {
			// The two processes' clocks were set by the wall clock, to well within this.
			call.From, call.To, call.Sampled = call.From-time.Millisecond, call.To+time.Millisecond, true
			c.keep(call)
		}
		for _, d := range kept.Demands {
			c.record(d)
		}
		return nil
	}, err
}

// KeepTime is the timekeeper's process.
func KeepTime(ctx context.Context, in io.Reader, out io.Writer) error {
	var o orders
	if err := json.NewDecoder(in).Decode(&o); err != nil {
		return err
	}
	c, err := connect(ctx, &Operator{Recorder: history.NewRecorderAt(o.Origin), Patience: o.Patience}, o.Model, o.Layout)
	if err != nil {
		return err
	}
	c.tenants, c.setup = o.Tenants, o.Setup
	load, stop := context.WithCancel(ctx)
	go func() { io.Copy(io.Discard, in); stop() }()

	rng, start := rand.New(rand.NewPCG(o.Traffic.Seed, 6)), c.Now()
	rate := func(elapsed time.Duration) float64 { return max(minSampleRate, sampleShare*o.Traffic.rateAt(elapsed)) }
	for n, next := 0, start; Sleep(load, next-c.Now()); n++ {
		next += time.Duration(rng.ExpFloat64() / rate(next-o.Load) * float64(time.Second))
		s := story{c, rand.New(rand.NewPCG(rng.Uint64(), 3))}
		key := history.Key{Tenant: s.tenant(), ID: fmt.Sprintf("sample-%d-%08d", o.Traffic.Seed, n)}
		c.stories.Go(func() {
			if s.insist(ctx, history.Call{Kind: history.Put, Key: key, Sent: s.submission(key.Tenant)}).Status == http.StatusAccepted {
				s.awaitOutcome(ctx, key)
			}
		})
	}
	c.Drain(ctx)
	c.Edit(func(h *history.History) { err = json.NewEncoder(out).Encode(h) })
	return err
}

// thisProgram returns a path by which a child can run the checker, even if its file has been deleted since it started.
// Under go run that file is in the build cache, which may be trimmed during a long run.
func thisProgram() (string, error) {
	pid, err := os.Readlink("/proc/self")
	return "/proc/" + pid + "/exe", err
}
