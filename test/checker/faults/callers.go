//go:build linux

package faults

import (
	"context"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/test/checker/lab"
)

// These drills bring callers that the ordinary load lacks. No caller is a harm, so none explains a delay.

// floodHost gives floods an address of their own.
const floodHost = "flood"

func floodOfHandshakes(s *scene) { s.flood("hellos", false) }
func floodWithNoToken(s *scene)  { s.flood("reads", false) }
func floodByATenant(s *scene)    { s.flood("reads", true) }

func (s *scene) flood(kind string, withToken bool) {
	s.letWorkHappen()
	var crash error
	flood := lab.Process{Host: floodHost, Log: filepath.Join(s.clients.Dir, "flood.log"), Crashed: func(err error) { crash = err }}
	s.do("flood the gateways with "+kind, func() (err error) {
		if flood.Argv, err = s.clients.FloodArgv(kind, withToken); err != nil {
			return err
		}
		return flood.Start()
	})
	s.linger(1.5*s.deadline.Seconds(), 1.5*s.deadline.Seconds())
	flood.Kill()
	s.do("end the flood", func() error { return crash })
}

func (s *scene) burst(gateway string, d time.Duration) {
	s.do("send a burst to "+gateway, func() error { return s.clients.Burst(s.ctx, slices.Index(s.gateways, gateway), d) })
}

// burstPastDeafScheduler has a gateway ask for room while the scheduler can't see what it has accepted.
func burstPastDeafScheduler(s *scene) {
	s.demandResult("before a burst")
	s.linger(8, 8)
	scheduler := s.scheduler()
	heal := s.partition([]string{scheduler}, s.stores, lab.BothWays)
	s.burst(s.shuffled(s.gateways)[0], 7*time.Second)
	heal()
}

// shake loses the scheduler, the quorum and some provers in turn.
func (s *scene) shake() {
	killScheduler(s)
	s.pause(s.stores...)
	s.linger(4, 10)
	s.resume(s.stores...)
	strandGateway(s)
	killProvers(s)
}

// submitFiles runs the project's own client again and again, while nodes fail.
func submitFiles(s *scene) {
	shaking, stop := context.WithCancel(s.ctx)
	var submitting errgroup.Group
	submitting.Go(func() (err error) {
		for err == nil && shaking.Err() == nil {
			err = s.clients.SubmitFile(s.ctx, 50)
		}
		return err
	})
	s.shake()
	stop()
	err := submitting.Wait()
	s.do("await the last file", func() error { return err })
}

// mixCalls adds infers of several rows, and requests that name their version, while nodes fail.
func mixCalls(s *scene) {
	shaking, stop := context.WithCancel(s.ctx)
	var mixing errgroup.Group
	mixing.Go(func() error { s.clients.KeepMixing(shaking); return nil })
	s.shake()
	stop()
	mixing.Wait()
}
