//go:build linux

package faults

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/test/checker/clients"
	"github.com/sliceproof/sliceproof/test/checker/history"
	"github.com/sliceproof/sliceproof/test/checker/lab"
)

// A scene is one fault being played. Its methods are the verbs of the faults'
// scripts. After the first error they do nothing, so that a script needs no ifs.
type scene struct {
	*Cluster
	ctx     context.Context
	clients *clients.Clients
	rng     *rand.Rand
	steps   []string
	ends    []func()          // of its harms
	down    map[string]func() // ends the harm of each node that it has stopped
	err     error
}

func (s *scene) do(what string, f func() error) {
	if s.err == nil {
		s.note(what)
		s.err = f()
	}
}

func (s *scene) note(what string) {
	s.steps = append(s.steps, fmt.Sprintf("%.2f %s", s.clients.Now().Seconds(), what))
}

func (s *scene) each(verb string, names []string, f func(*node) error) {
	for _, name := range names {
		s.do(verb+" "+name, func() error { return f(s.nodes[name]) })
	}
}

func (s *scene) shuffled(names []string) []string {
	names = slices.Clone(names)
	s.rng.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names
}

// some draws from one to most of the names.
func (s *scene) some(names []string, most int) []string {
	return s.shuffled(names)[:1+s.rng.IntN(max(most, 1))]
}

func without(names []string, out ...string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(out, name) })
}

func (s *scene) start(names ...string) {
	s.each("start", names, func(n *node) error { return n.Start() })
	s.running(names...)
}

// tamper changes a store's disk for good. Unsynced, the change would turn
// into damage at some later power loss, on more stores than the schedule allows.
func (s *scene) tamper(what string, n *node, f func() error) {
	s.do(what, func() error { return errors.Join(f(), n.disk.Sync()) })
}

func (s *scene) kill(names ...string) {
	s.stopped(names...)
	s.each("kill", names, func(n *node) error { n.Kill(); return nil })
}

func (s *scene) pause(names ...string) {
	s.stopped(names...)
	s.each("pause", names, func(n *node) error { n.Pause(); return nil })
}

func (s *scene) resume(names ...string) {
	s.each("resume", names, func(n *node) error { n.Resume(); return nil })
	s.running(names...)
}

// powerOff stops the nodes at one instant, and drops what they had not synced.
func (s *scene) powerOff(names ...string) {
	s.pause(names...)
	withDisks := without(names, slices.Concat(s.schedulers, s.sealers, s.provers)...)
	s.each("cut the power of", withDisks, func(n *node) error { return n.disk.CutPower() })
	s.kill(names...)
	s.each("mount the disk of", withDisks, func(n *node) error { return n.disk.RestorePower() })
}

func (s *scene) partition(first, second []string, cut lab.Cut) (heal func()) {
	var undo func() error
	end := s.suffer(history.Impaired, s.victims(first, second)...)
	s.do(fmt.Sprintf("cut %v from %v, %v", first, second, cut), func() (err error) {
		undo, err = s.network.Partition(first, second, cut)
		return err
	})
	return func() { s.do(fmt.Sprint("heal ", first), undo); end() }
}

func (s *scene) isolate(names ...string) (heal func()) {
	return s.partition(names, without(s.all(), names...), lab.BothWays)
}

// anyCut cuts two sides apart in any way, and in either direction.
func (s *scene) anyCut(first, second []string) (heal func()) {
	if s.rng.IntN(2) == 0 {
		first, second = second, first
	}
	return s.partition(first, second, lab.Cut(s.rng.IntN(3)))
}

// backUp copies running stores' disks, as a snapshot of the volume would.
func (s *scene) backUp(names ...string) {
	defer s.suffer(history.Impaired, names...)()
	s.each("back up", names, func(n *node) error {
		n.Pause()
		defer n.Resume()
		time.Sleep(100 * time.Millisecond) // for system calls that have begun
		return s.keepCopy(n)
	})
}

func (s *scene) wipe(names ...string) {
	for _, name := range names {
		s.tamper("wipe "+name, s.nodes[name], func() error { return os.RemoveAll(s.nodes[name].data) })
	}
}

// rollBack gives stopped stores any of their earlier disks.
func (s *scene) rollBack(names ...string) {
	for _, name := range names {
		copies := len(s.nodes[name].copies)
		s.putBack(name, copies-1-s.rng.IntN(4)%copies)
	}
}

// forget makes each stopped store old or empty.
func (s *scene) forget(names ...string) {
	for _, name := range names {
		[]func(...string){s.wipe, s.rollBack}[s.rng.IntN(2)](name)
	}
}

// damage spoils a few of the files in a stopped store's archive.
func (s *scene) damage(name string) {
	rng := rand.New(rand.NewPCG(s.rng.Uint64(), 0)) // the files vary from run to run; the schedule must not
	var files []string
	filepath.WalkDir(filepath.Join(s.nodes[name].data, "archive"), func(path string, d fs.DirEntry, err error) error {
		if err == nil && d.Type().IsRegular() {
			files = append(files, path)
		}
		return nil
	})
	if len(files) == 0 {
		s.do("find the archive of "+name, func() error { return fmt.Errorf("%s has no archive to damage", name) })
	}
	for _, i := range rng.Perm(len(files))[:min(len(files), 1+rng.IntN(6))] {
		how := []string{"flip a bit of", "truncate", "delete"}[rng.IntN(3)]
		s.tamper(how+" "+files[i], s.nodes[name], func() error {
			data, err := os.ReadFile(files[i])
			if err != nil || how == "delete" || len(data) == 0 {
				return os.Remove(files[i])
			}
			at := rng.IntN(len(data))
			if data[at] ^= 1 << rng.IntN(8); how == "truncate" {
				data = data[:at]
			}
			return os.WriteFile(files[i], data, 0o600)
		})
	}
}

// linger lets from least to most seconds pass.
func (s *scene) linger(least, most float64) {
	d := time.Duration((least + s.rng.Float64()*(most-least)) * float64(time.Second))
	s.do(fmt.Sprint("wait ", d.Round(time.Millisecond)), func() error {
		clients.Sleep(s.ctx, d)
		return s.ctx.Err()
	})
}

// outlastRequests waits until any open request that is going to fail has done so.
func (s *scene) outlastRequests() { s.linger(2.5*s.deadline.Seconds(), 2.5*s.deadline.Seconds()) }

// letWorkHappen waits for requests to be accepted and for others to be done, so that
// a fault has something to lose. Another fault may be in the way, so it gives up.
func (s *scene) letWorkHappen() {
	s.do("let work happen", func() error {
		before, limit := s.clients.Progress(), time.Now().Add(20*time.Second)
		for clients.Sleep(s.ctx, 5*time.Millisecond) && time.Now().Before(limit) {
			if now := s.clients.Progress(); now.Accepted >= before.Accepted+5 && now.Done > before.Done {
				break
			}
		}
		return s.ctx.Err()
	})
}

func (s *scene) await(what string, good func(clients.Status) bool) (status clients.Status) {
	s.do("await that "+what, func() (err error) {
		status, err = s.clients.Await(s.ctx, history.Recovery, what, good)
		return err
	})
	return status
}

func (s *scene) awaitRedundancy() {
	if s.external() {
		s.primary()
	}
	s.await("full redundancy returns", func(status clients.Status) bool { return status.Redundant })
}

// scheduler is the gateway that holds that office now.
func (s *scene) scheduler() string {
	return s.await("there is a scheduler", func(status clients.Status) bool { return status.Scheduler != "" }).Scheduler
}

func (s *scene) demandAnswer(p history.Promise, what string, statuses ...int) {
	s.do("demand that "+what, func() error { return s.clients.DemandAnswer(s.ctx, p, what, statuses...) })
}

func (s *scene) audit(when string) {
	s.do("read results "+when, func() error { return s.clients.Audit(s.ctx, when) })
}

// demandAcceptance also leaves some requests open, for the next step to harm.
func (s *scene) demandAcceptance() {
	s.demandAnswer(history.Recovery, "work is accepted", http.StatusAccepted)
}

func (s *scene) demandResult(when string) {
	s.do("demand a result "+when, func() error { return s.clients.DemandResult(s.ctx, when) })
}
