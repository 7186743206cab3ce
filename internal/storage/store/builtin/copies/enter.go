package copies

// This file takes a store into another incarnation.

import (
	"context"
	"errors"
	"path/filepath"
	"reflect"
	"sort"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/incarnation"
)

// Compare finds out what this store's archive shares with a peer's, whose history has a head and a keyring.
func (s *Syncer) Compare(ctx context.Context, peer cluster.Peer, chain store.Head, ring store.Keyring) (h archive.History, err error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	head, _ := s.archive.Head()
	shared := sort.Search(int(min(head.Number, chain.Number)), func(i int) bool {
		number := uint64(i + 1)
		own, ownErr := s.archive.Find(number)
		theirs, peerErr := FindCall.Call(ctx, s.peers, peer, &FindRequest{chain, number})
		err = errors.Join(err, ownErr, peerErr)
		return err != nil || own != *theirs
	})
	if h = (archive.History{Shared: uint64(shared), Keyring: ring}); err == nil {
		h.OtherTwins, err = s.hasOtherTwins(ctx, peer, h)
	}
	return h, err
}

// hasOtherTwins compares the first segment that both stores can read. No two migrations make the same bytes of it.
func (s *Syncer) hasOtherTwins(ctx context.Context, peer cluster.Peer, h archive.History) (bool, error) {
	sameKeys := reflect.DeepEqual(s.archive.Keyring(), h.Keyring)
	for number := uint64(1); number <= h.Shared && !(sameKeys && h.Keyring.Serial > 0); number++ {
		own, err := s.archive.Headings(number, 1)
		if err != nil {
			continue
		}
		if !own[0].Twin() { // a migration may have missed this one, and reached later ones
			return own[0].Format1 && !sameKeys, nil
		}
		theirs, err := FetchCall.Call(ctx, s.peers, peer, new(own[0].Head()))
		if !errors.Is(err, archive.ErrMissing) {
			return err == nil && theirs.Heading().Body != own[0].Body, err
		}
	}
	return false, nil
}

// SetKeyring durably replaces the archive's, whatever their serials. It must be of the store's incarnation.
func (s *Syncer) SetKeyring(ring store.Keyring) error {
	s.mu.Lock()
	s.target.Keyring = ring
	s.mu.Unlock()
	return s.saveKeyring()
}

// saveKeyring writes the one that is wanted now, so that no earlier one lands after it.
func (s *Syncer) saveKeyring() error {
	s.savingKeyring.Lock()
	defer s.savingKeyring.Unlock()
	return s.archive.SaveKeyring(s.Wanted().Keyring)
}

// Enter moves the store into an incarnation, and first sets aside all that is not of its history.
func (s *Syncer) Enter(record incarnation.Record, h archive.History) error {
	for _, l := range []*loop{&s.logLoop, &s.looseLoop} {
		l.working.Lock()
		defer l.working.Unlock()
	}
	aside := filepath.Join(s.archive.Dir(), "..", archive.AsideFolder, time.Now().UTC().Format("20060102T150405.000Z"))
	moved, err := s.archive.Enter(h, aside)
	if moved > 0 {
		s.log.Warn("set aside segments that the cluster went on without", "segments", moved, "folder", aside)
	}
	for more := err == nil; more; {
		more, err = s.archive.Advance()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.archive.Retract()
	if s.target = (archive.Inventory{Keyring: s.archive.Keyring()}); err == nil {
		err = s.peers.Enter(record)
	}
	if err == nil { // and no sooner, or it could pass for the old incarnation's
		s.target.Keyring = h.Keyring
	}
	return err
}
