//go:build linux

package faults

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/sliceproof/sliceproof/test/checker/lab"
)

// In these drills an operator's command is killed, or is not heard by every node.

// killCommands kills each command a few times at a random moment, and then runs it to its end.
func killCommands(s *scene) {
	name := s.shuffled(s.stores)[0]
	replace := []string{"store", "replace", name, "--dir", s.clients.Dir}
	s.kill(name)
	s.wipe(name)
	s.interrupt("store replace", func(ctx context.Context) { s.clients.Run(ctx, nil, replace...) })
	s.demandCommand("a store is replaced", replace...)
	s.start(name)
	s.awaitRedundancy()

	replace = []string{"keys", "replace", "certificates", "--dir", s.clients.Dir}
	s.interrupt("keys replace", func(ctx context.Context) { s.clients.Run(ctx, nil, replace...) })
	s.demandCommand("the certificates are replaced", replace...)
	s.interrupt("model activate", func(ctx context.Context) { s.clients.Switch(ctx, s.rng.Int()) })
	s.demandResult("after commands were killed")
}

func (s *scene) interrupt(command string, run func(context.Context)) {
	for range 6 {
		after := time.Duration(5+s.rng.IntN(80)) * time.Millisecond
		s.do(fmt.Sprintf("kill %s after %v", command, after), func() error {
			ctx, cancel := context.WithTimeout(s.ctx, after)
			defer cancel()
			run(ctx)
			return nil
		})
	}
}

// abandonSwitch has the call of an interrupted switch arrive after another switch was acknowledged. It needs --switch-every 0.
func abandonSwitch(s *scene) {
	var deliver func(context.Context) error
	s.do("interrupt a switch whose call is held up", func() (err error) { deliver, err = s.clients.AbandonSwitch(s.ctx, 1); return err })
	s.do("switch to another version", func() error { return s.clients.DemandSwitch(s.ctx, 0) })
	s.do("let the call arrive", func() error { return deliver(s.ctx) })
	s.letWorkHappen()
	s.demandResult("after an abandoned switch")
}

// replaceUnheard replaces a store that was only silent, while some others are silent too and so are not told.
// The old machine and those are a majority, and so are the successor and the rest. Each side then has a turn alone.
func replaceUnheard(s *scene) {
	order := s.shuffled(s.stores)
	name, untold, told := order[0], order[1:1+s.minority()], order[1+s.minority():]
	n := s.nodes[name]
	host, metrics, _ := net.SplitHostPort(n.port) // it is from a URL
	port, _ := strconv.Atoi(metrics)
	replace := func(port int) {
		s.wipe(name)
		s.demandCommand("a store is replaced", "store", "replace", name, "--dir", s.clients.Dir, fmt.Sprint("--port=", port))
		n.port = net.JoinHostPort(host, fmt.Sprint(port+1))
	}

	// The old machine keeps a folder of its own, and the successor takes other ports of its host.
	folder := filepath.Join(s.clients.Dir, "copies", "old-machine")
	old := lab.Process{Host: n.Host, Argv: n.Argv, Env: n.Env, Log: folder + ".log", Crashed: func(error) {}} // once shut out, it may exit
	defer old.Kill()
	s.kill(name)
	s.do("move "+name+" to the old machine", func() error {
		if err := lab.Copy(filepath.Dir(n.config), folder); err != nil {
			return err
		}
		return old.Start("--config", filepath.Join(folder, filepath.Base(n.config)))
	})
	s.awaitRedundancy()
	s.do("pause the old machine", func() error { old.Pause(); return nil })
	s.pause(untold...)
	replace(lab.BasePort + 6)
	s.resume(untold...)
	s.start(name)
	s.linger(15, 15)

	successors := slices.Concat(told, []string{name})
	s.pause(successors...)
	s.linger(6, 6) // until their streams are given up, so that no socket holds the news for them
	s.do("resume the old machine", func() error { old.Resume(); return nil })
	s.linger(20, 20)
	s.do("kill the old machine", func() error { old.Kill(); return nil })
	s.kill(untold...)
	s.resume(successors...)
	s.linger(15, 15)
	s.start(untold...)
	s.awaitRedundancy()

	s.kill(name)
	replace(port - 1)
	s.start(name)
}
