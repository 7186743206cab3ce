//go:build linux

package faults

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/sliceproof/sliceproof/test/checker/clients"
	"github.com/sliceproof/sliceproof/test/checker/history"
	"github.com/sliceproof/sliceproof/test/checker/lab"
)

// chokeDisks takes every free byte, once, as another program might. docs/design/storage.md
// says that a store then gives up its ballast and carries on. One exit is still excused.
// So the stores must recover before they are given anything back.
func chokeDisks(s *scene) {
	full := s.some(s.stores, len(s.stores))
	end := s.suffer(history.Impaired, full...)
	watching, stop := context.WithCancel(s.ctx)
	defer stop()
	s.each("choke the disk of", full, func(n *node) error {
		c := &choke{}
		c.sawNoRoom(time.Now())
		n.choke.Store(c)
		err := n.disk.Fill(0)
		c.sawNoRoom(time.Now()) // the store may make room before the first look
		go c.watch(watching, n.disk)
		return err
	})
	s.linger(4, 10)
	s.each("demand room on the disk of", full, func(n *node) error {
		return s.clients.Demand(s.ctx, history.Recovery, "a store with no byte left gives up its ballast", func(context.Context) error {
			room, err := n.disk.Room()
			if err == nil && room < noRoom {
				err = fmt.Errorf("%s has %d bytes free", n.Host, room)
			}
			return err
		})
	})
	s.awaitRedundancy()
	s.audit("with choked disks")
	s.each("free the disk of", full, func(n *node) error { n.choke.Store(nil); return n.disk.Free() })
	end()
	s.linger(2, 2) // in which no exit is excused
}

const (
	// noRoom is not zero, since a file system keeps or returns a few blocks of its own.
	noRoom = 1 << 20
	// dying is the time from a failed write until the process is seen to be gone.
	// The ballast may be given up in between.
	dying = time.Second
)

// A choke is one loss of all room on one disk. It excuses one exit.
type choke struct {
	mu       sync.Mutex
	lastFull time.Time
	spent    bool
}

func (c *choke) sawNoRoom(at time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lastFull = at
}

func (c *choke) watch(ctx context.Context, disk *lab.Disk) {
	for clients.Sleep(ctx, 10*time.Millisecond) {
		if room, err := disk.Room(); err == nil && room < noRoom {
			c.sawNoRoom(time.Now())
		}
	}
}

// excuses reports whether err is the first exit, names the lack of room as its
// cause, and came when there was none. A nil choke excuses nothing.
func (c *choke) excuses(err error) bool {
	exit, ok := errors.AsType[*lab.Exit](err)
	if c == nil || !ok {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	first := !c.spent
	c.spent = true
	return first && strings.Contains(exit.Cause, syscall.ENOSPC.Error()) && exit.At.Sub(c.lastFull) <= dying
}
