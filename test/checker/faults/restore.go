//go:build linux

package faults

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/test/checker/clients"
	"github.com/sliceproof/sliceproof/test/checker/history"
	"github.com/sliceproof/sliceproof/test/checker/lab"
)

// These faults go beyond the loss of a minority, so the operator has a part in them, and what was
// acknowledged in a known stretch of time may be forgotten. All from before it must be kept, and all after it.

// restoreBackup takes a backup under load, lets more work happen, and goes back to the backup.
func restoreBackup(s *scene) {
	defer s.clients.HoldChanges()()
	s.letWorkHappen()
	from := s.clients.Now()
	s.takeBackup()
	if s.rng.IntN(2) == 0 {
		s.interruptBackup()
	}
	s.letWorkHappen()
	s.letWorkHappen()
	returning := s.some(s.stores, s.minority())
	s.backUp(returning...)
	s.kill(s.all()...)
	s.clients.Lose(from)
	s.restore()
	if s.rng.IntN(2) == 0 { // their hosts were down, and missed the restore
		for _, name := range returning {
			s.putBack(name, len(s.nodes[name].copies)-1)
		}
	}
	s.start(s.shuffled(s.all())...)
	s.reuseLostIDs()
}

// restoreLastBackup has the gateways and the schedulers stop before the backup,
// so that every disk can be lost and nothing else.
func restoreLastBackup(s *scene) {
	defer s.clients.HoldChanges()()
	s.letWorkHappen()
	s.demandAcceptance()
	s.kill(s.storeClients()...)
	s.takeBackup()
	s.kill(without(s.all(), s.storeClients()...)...)
	s.wipe(s.stores...)
	s.restore()
	s.start(s.shuffled(s.all())...)
}

// backupFolder is the same for a whole run, so that a backup updates one of an abandoned history too.
func (s *scene) backupFolder() string { return filepath.Join(s.clients.Dir, "backup") }

// takeBackup may be refused only if a killed update has left a whole state in the folder, which may be the last copy of
// what a restore has undone. The folder must still be sound then, and is set aside.
func (s *scene) takeBackup() {
	folder := s.backupFolder()
	backup := []string{"backup", "--dir", s.clients.Dir, "--out", folder}
	count := func(pattern string) int {
		paths, _ := filepath.Glob(filepath.Join(folder, pattern))
		return len(paths)
	}
	if count("state-*") > 1 {
		var refused bool
		s.do("update the interrupted backup", func() error {
			return s.clients.Demand(s.ctx, history.Recovery, "an interrupted backup is updated or kept", func(ctx context.Context) error {
				err := s.clients.Run(ctx, nil, backup...)
				// By now a state that was whole has its name.
				if refused = err != nil && strings.Contains(err.Error(), "keep it") && count("state-[0-9a-f]*") > 1; refused {
					return nil
				}
				return err
			})
		})
		if refused {
			s.demandCommand("a backup that was refused passes fsck", "fsck", folder)
			s.do("keep the interrupted backup", func() error { return os.Rename(folder, fmt.Sprint(folder, "-", time.Now().UnixNano())) })
		}
	}
	s.demandCommand("a backup is taken", backup...)
}

// interruptBackup kills an update, which must leave a whole backup, the old or the new.
func (s *scene) interruptBackup() {
	after := time.Duration(20+s.rng.IntN(300)) * time.Millisecond
	s.letWorkHappen()
	s.do(fmt.Sprint("kill a backup after ", after), func() error {
		ctx, cancel := context.WithTimeout(s.ctx, after)
		defer cancel()
		s.clients.Run(ctx, nil, "backup", "--dir", s.clients.Dir, "--out", s.backupFolder())
		return nil
	})
}

// restore cuts the power as soon as the command has returned.
func (s *scene) restore() {
	s.demandCommand("a backup passes fsck", "fsck", s.backupFolder())
	s.demandCommand("a backup is restored", "restore", s.backupFolder(), "--dir", s.clients.Dir, "--accept-loss", "--stores", strings.Join(s.stores, ","))
	s.powerOff(s.stores...)
}

// goOnAndReturn has a majority go back to snapshots of their volumes, or one of them while the others are
// empty, and go on without the rest. Those survivors then return with the history that was given up.
func goOnAndReturn(s *scene) {
	defer s.clients.HoldChanges()()
	order := s.shuffled(s.stores)
	survivors, majority := order[:s.minority()], order[s.minority():]
	kept := [][]string{majority, majority[:1]}[s.rng.IntN(2)]
	s.letWorkHappen()
	from := s.clients.Now()
	s.letWorkHappen()
	s.awaitRedundancy() // so every store has all that was acknowledged before from
	s.backUp(kept...)
	for range 6 { // the survivors' history must stay the longer one
		s.letWorkHappen()
	}
	s.kill(s.all()...)
	s.clients.Lose(from)
	s.wipe(majority...)
	for _, name := range kept {
		s.putBack(name, len(s.nodes[name].copies)-1)
	}
	s.start(majority...)
	s.demandCommand("the stores go on", "store", "go-on", "--dir", s.clients.Dir, "--without", strings.Join(survivors, ","), "--accept-loss")
	s.start(without(s.all(), s.stores...)...)
	s.reuseLostIDs()

	if s.rng.IntN(2) == 0 { // they meet the running cluster first
		s.start(survivors...)
		s.linger(0, 4)
		s.readLostIDs(s.clients.Patience)
	}
	s.kill(slices.Concat(s.stores, s.storeClients())...)
	s.start(s.shuffled(slices.Concat(survivors, s.storeClients()))...)
	s.readLostIDs(5 * time.Second) // of stores that may not know that they were left out
	s.start(majority...)
	s.readLostIDs(s.clients.Patience)
}

func (s *scene) readLostIDs(patience time.Duration) {
	s.do("read the lost IDs", func() error { s.clients.ReadLostIDs(s.ctx, patience); return nil })
}

// putBack gives a stopped store one of the copies of its data.
func (s *scene) putBack(name string, copy int) {
	n := s.nodes[name]
	s.tamper("restore "+filepath.Base(n.copies[copy]), n, func() error { return lab.Copy(n.copies[copy], n.data) })
}

func (s *scene) reuseLostIDs() {
	s.await("the cluster is ready after a loss", func(status clients.Status) bool { return status.Ready })
	s.demandAcceptance()
	s.do("use the lost IDs again", func() error { return s.clients.ReuseLostIDs(s.ctx) })
}

func (s *scene) demandCommand(what string, args ...string) {
	s.do("demand that "+what, func() error {
		return s.clients.Demand(s.ctx, history.Recovery, what, func(ctx context.Context) error { return s.clients.Run(ctx, nil, args...) })
	})
}
