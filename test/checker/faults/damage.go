//go:build linux

package faults

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"syscall"

	"github.com/sliceproof/sliceproof/test/checker/clients"
	"github.com/sliceproof/sliceproof/test/checker/history"
)

// A harm changes some of the files in a store's data folder, and says how. It knows nothing of their names
// or formats. A running store may replace a file at any moment, so one that is gone is passed over.
type harm func(s *scene, rng *rand.Rand, files []string) (done []string, err error)

// damageStopped harms a minority of the stores while they are stopped. They come back either beside the
// running others, or after a full stop, when nobody can be told from the others by having kept running.
func damageStopped(h harm) func(*scene) {
	return func(s *scene) {
		damaged := s.some(s.stores, s.minority())
		stopped := [][]string{damaged, s.stores}[s.rng.IntN(2)]
		s.letWorkHappen()
		s.demandAcceptance()
		s.kill(stopped...)
		s.harm(h, damaged)
		s.start(s.shuffled(stopped)...)
		s.audit("while damage is repaired")
		s.demandRepair()
	}
}

// damageRunning harms a minority of the stores under their feet. Then a sound store may restart, and be
// offered the damaged state as its own. Each damaged store is restarted in the end: only then must it
// have read all its files, and so only then may the next fault harm another.
func damageRunning(h harm) func(*scene) {
	return func(s *scene) {
		damaged := s.some(s.stores, s.minority())
		s.demandAcceptance()
		s.suffer(history.Impaired, damaged...)
		s.each("allow one exit of", damaged, func(n *node) error { n.mayExit.Store(true); return nil })
		s.harm(h, damaged)
		s.letWorkHappen()
		s.audit("with damage in running stores")
		if s.rng.IntN(2) == 0 {
			sound := s.shuffled(without(s.stores, damaged...))[0]
			s.kill(sound)
			s.start(sound)
		}
		s.awaitRedundancy()
		s.demandRepair()
		stopped := [][]string{damaged, s.stores}[s.rng.IntN(2)]
		s.kill(stopped...)
		s.each("allow no exit of", damaged, func(n *node) error { n.mayExit.Store(false); return nil })
		s.start(stopped...)
	}
}

func (s *scene) demandRepair() {
	s.do("demand that fsck finds no damage", func() error {
		return s.clients.Demand(s.ctx, history.Recovery, "damage is repaired", s.clients.Fsck)
	})
}

func (s *scene) harm(h harm, names []string) {
	for _, name := range names {
		n := s.nodes[name]
		rng := rand.New(rand.NewPCG(s.rng.Uint64(), 0)) // the files vary from run to run; the schedule must not
		s.tamper("damage "+name, n, func() error {
			done, err := h(s, rng, filesIn(n.data))
			for _, what := range done {
				s.note(what)
			}
			if err == nil && len(done) == 0 {
				err = fmt.Errorf("nothing was found to damage in %s", n.data)
			}
			return err
		})
	}
}

// setAside matches what a store keeps only for the operator to look at. Damage to that would be wasted.
var setAside = regexp.MustCompile(`damaged|set-aside|before-restore`)

// filesIn lists the files that are in use, and not empty. It gives each under one name, since a bit that
// is flipped through two hard links is as it was.
func filesIn(folder string) (files []string) {
	seen := map[uint64]bool{}
	filepath.WalkDir(folder, func(path string, _ fs.DirEntry, _ error) error {
		info, err := os.Lstat(path)
		if err != nil || !info.Mode().IsRegular() || info.Size() == 0 || setAside.MatchString(path[len(folder):]) {
			return nil
		}
		if inode := info.Sys().(*syscall.Stat_t).Ino; !seen[inode] {
			seen[inode], files = true, append(files, path)
		}
		return nil
	})
	return files
}

var numbers = regexp.MustCompile(`[0-9a-f]*[0-9][0-9a-f]*`)

// drawFiles draws a kind of file before a file of that kind, or a thousand segments would hide the one
// manifest. Files are of a kind if their paths differ only in digits.
func drawFiles(rng *rand.Rand, files []string, count int) (drawn []string) {
	var kinds [][]string
	index := map[string]int{}
	for _, path := range files {
		kind := numbers.ReplaceAllString(path, "")
		if _, seen := index[kind]; !seen {
			index[kind], kinds = len(kinds), append(kinds, nil)
		}
		kinds[index[kind]] = append(kinds[index[kind]], path)
	}
	for _, i := range rng.Perm(len(kinds))[:min(count, len(kinds))] {
		drawn = append(drawn, kinds[i][rng.IntN(len(kinds[i]))])
	}
	return drawn
}

// drawOffset mostly avoids zeros, since a log or a database may be nearly all unused space. It favours
// the last bytes in use, where damage looks like a write that a crash has cut short.
func drawOffset(rng *rand.Rand, data []byte) (at int) {
	used := max(1, len(bytes.TrimRight(data, "\x00")))
	if rng.IntN(3) == 0 {
		return used - 1 - rng.IntN(min(used, 32))
	}
	for range 8 {
		if at = rng.IntN(used); data[at] != 0 {
			break
		}
	}
	return at
}

// flipAnywhere flips one bit in each of a few files.
func flipAnywhere(_ *scene, rng *rand.Rand, files []string) (done []string, err error) {
	for _, path := range drawFiles(rng, files, 2+rng.IntN(4)) {
		data, _ := os.ReadFile(path)
		if len(data) == 0 {
			continue
		}
		at, bit := drawOffset(rng, data), rng.IntN(8)
		err = errors.Join(err, flip(path, at, bit))
		done = append(done, fmt.Sprintf("flip bit %d of byte %d of %s", bit, at, path))
	}
	return done, err
}

// flipAimed turns a value that clients care about into another that looks as good, wherever a file has it:
// an open request's ID into the next, a tenant into a rival, the active version into one that doesn't exist.
func flipAimed(s *scene, rng *rand.Rand, files []string) (done []string, err error) {
	landmarks := s.clients.Landmarks()
	var chosen []clients.Landmark
	for _, i := range rng.Perm(len(landmarks))[:1+rng.IntN(len(landmarks))] {
		chosen = append(chosen, landmarks[i])
	}
	everyCopy := rng.IntN(4) > 0
	for _, path := range files {
		data, _ := os.ReadFile(path)
		for _, landmark := range chosen {
			flips := 0
			for _, at := range lastBytes(data, landmark.Values) {
				if everyCopy || rng.IntN(2) == 0 {
					err, flips = errors.Join(err, flip(path, at, 0)), flips+1
				}
			}
			if flips > 0 {
				done = append(done, fmt.Sprintf("flip the last bit of %s, %d times in %s", landmark.What, flips, path))
			}
		}
	}
	if len(done) == 0 { // the store may compress them
		return flipAnywhere(s, rng, files)
	}
	return done, err
}

// lastBytes finds where each occurrence of each value ends.
func lastBytes(data []byte, values [][]byte) (offsets []int) {
	for _, value := range values {
		for from := 0; ; {
			i := bytes.Index(data[from:], value)
			if i < 0 {
				break
			}
			from += i + len(value)
			offsets = append(offsets, from-1)
		}
	}
	return offsets
}

// flip changes the file in place, so that a store which has it open or mapped sees the change.
func flip(path string, at, bit int) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return unlessGone(err)
	}
	defer file.Close()
	var b [1]byte
	if n, _ := file.ReadAt(b[:], int64(at)); n == 0 { // the store has made it shorter
		return nil
	}
	b[0] ^= 1 << bit
	_, err = file.WriteAt(b[:], int64(at))
	return err
}

// cutShort takes the end off a few files: anywhere, at a block's edge, all of it, or with the file.
func cutShort(_ *scene, rng *rand.Rand, files []string) (done []string, err error) {
	for _, path := range drawFiles(rng, files, 2+rng.IntN(3)) {
		data, _ := os.ReadFile(path)
		if len(data) == 0 {
			continue
		}
		if rng.IntN(5) == 0 {
			err, done = errors.Join(err, unlessGone(os.Remove(path))), append(done, "delete "+path)
			continue
		}
		at := drawOffset(rng, data)
		at = []int{at, at, at &^ 4095, 0}[rng.IntN(4)]
		err = errors.Join(err, unlessGone(os.Truncate(path, int64(at))))
		done = append(done, fmt.Sprintf("cut %s from %d bytes to %d", path, len(data), at))
	}
	return done, err
}

func unlessGone(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
