//go:build linux

package faults

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/test/checker/clients"
	"github.com/sliceproof/sliceproof/test/checker/history"
	"github.com/sliceproof/sliceproof/test/checker/planted"
)

// blame is what a scheduler logs when it holds a prover to have cheated.
const blame = "prover cheated"

// falseBoundaries lets the first prover earn a good record, and then serve boundaries of which no proof can be made.
// The others are paused until it has been given a forward pass. It takes a model that was prepared.
func falseBoundaries(s *scene) {
	name, cue := s.provers[0], filepath.Join(s.clients.Dir, fmt.Sprint("lie-", s.clients.Now().Milliseconds()))
	liar := s.nodes[name]
	argv, env := liar.Argv, liar.Env
	blamed := s.countBlame(s.provers[1:])
	s.kill(name)
	liar.Argv = append([]string{planted.LiarBeside(s.clients.Binary)}, argv[1:]...)
	liar.Env = append(slices.Clone(env), planted.LiarsCue+"="+cue)
	s.start(name)
	s.linger(15, 15)
	s.suffer(history.Impaired, name)
	s.pause(s.provers[1:]...)
	s.do("have "+name+" lie", func() error {
		if err := os.WriteFile(cue, nil, 0o666); err != nil {
			return err
		}
		patient, cancel := context.WithTimeout(s.ctx, s.clients.Patience)
		defer cancel()
		for clients.Sleep(patient, 100*time.Millisecond) {
			if lies, _ := os.ReadFile(cue); len(lies) > 0 {
				return nil
			}
		}
		return errors.New("the run shows nothing: the liar was given no forward pass")
	})
	s.resume(s.provers[1:]...)
	s.outlastRequests()
	s.do("look at who was blamed", func() error {
		return s.clients.DemandOnce(s.ctx, history.Recovery, "no honest prover is blamed", func(context.Context) error {
			if n := s.countBlame(s.provers[1:]) - blamed; n > 0 {
				return fmt.Errorf("they were, %d times", n)
			}
			return nil
		})
	})
	s.demandResult("beside false boundaries")
	s.kill(name)
	liar.Argv, liar.Env = argv, env
	s.start(name)
}

func (c *Cluster) countBlame(provers []string) (count int) {
	for _, scheduler := range c.schedulers {
		text, _ := os.ReadFile(c.nodes[scheduler].Log) // one that never started has none
		for line := range bytes.Lines(text) {
			var event struct{ Msg, Prover string }
			if json.Unmarshal(line, &event) == nil && event.Msg == blame && slices.Contains(provers, event.Prover) {
				count++
			}
		}
	}
	return count
}

// smallMemory is enough for small batches of a model with a few million parameters, and not for large ones.
const smallMemory = 560

// loseLargeProvers takes away, in a burst, the only provers that have the memory for its batches. The rest must finish them.
func loseLargeProvers(s *scene) {
	large, small := s.provers[:len(s.provers)/2], s.provers[len(s.provers)/2:]
	s.setMemory(smallMemory, small...)
	s.burst(s.gateways[0], 3*time.Second)
	s.linger(s.deadline.Seconds(), s.deadline.Seconds())
	s.burst(s.gateways[0], 3*time.Second)
	s.kill(large...)
	s.outlastRequests()
	s.demandResult("from the small provers")
	s.start(large...)
	s.setMemory(0, small...)
}

// setMemory restarts provers with so many MiB, or with 0 as they were.
func (s *scene) setMemory(mib int, names ...string) {
	s.kill(names...)
	s.each(fmt.Sprintf("give %d MiB to", mib), names, func(n *node) error {
		var config map[string]json.RawMessage
		text, err := os.ReadFile(n.config)
		if err = errors.Join(err, json.Unmarshal(text, &config)); err != nil {
			return err
		}
		config["memory_mib"] = fmt.Append(nil, mib)
		text, _ = json.Marshal(config) // it was parsed from JSON
		return os.WriteFile(n.config, text, 0o600)
	})
	s.start(names...)
	s.demandResult("from restarted provers")
}

// retireVersions rolls every version out in turn, and then restarts the provers, which must load the right one first.
func retireVersions(s *scene) {
	for range s.clients.Unpublished() {
		s.do("roll a version out", func() error { return s.clients.RollOut(s.ctx) })
	}
	s.demandAcceptance()
	s.kill(s.provers...)
	s.start(s.provers...)
	s.demandResult("beside many retired versions")
}
