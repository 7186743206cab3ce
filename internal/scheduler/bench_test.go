//go:build unix

package scheduler_test

import (
	"context"
	"fmt"
	"log/slog"
	"syscall"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/scheduler/plan"
	"github.com/sliceproof/sliceproof/internal/scheduler/wire"
)

func cpuSeconds() float64 {
	var u syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()).Seconds()
}

// BenchmarkThousandHeartbeats reports the cores that it takes for 1,000 provers to
// poll over mutual TLS. That is the only cost of a scheduler that grows with its
// provers, since a batch has as many tasks however many there are. The figure is an
// upper bound: it includes the provers' ends of the calls, and a store.
func BenchmarkThousandHeartbeats(b *testing.B) {
	const provers = 1000
	r := newRigOf(b, provers, roomy)
	to := r.Config("gateway-1").Self()
	for i := range provers {
		name := fmt.Sprint("prover-", i+1)
		credentials := r.Credentials(name)
		r.start(name, func(ctx context.Context, _ *slog.Logger) error {
			for poll := (wire.Poll{Offer: plan.Offer{Host: name}}); ctx.Err() == nil; {
				if orders, err := wire.PollCall.Call(ctx, credentials, to, &poll); err == nil {
					poll.Term, poll.Revision = orders.Term, orders.Revision
				}
			}
			return nil
		})
	}
	r.eventually("all have joined", func() bool { return r.candidates["gateway-1"].Status().Provers == provers })
	before := cpuSeconds()
	for b.Loop() {
		time.Sleep(10 * time.Second)
	}
	b.ReportMetric((cpuSeconds()-before)/b.Elapsed().Seconds(), "cores")
}
