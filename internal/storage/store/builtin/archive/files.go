package archive

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/checksummed"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/cold"
)

// folder is an archive's folder, which holds:
//
//	segments/000012/000012345.seg   a committed segment
//	stubs/000000/000012200.stubs    what is left of a hundred that have moved to the cold bucket
//	headings/000000/000012300.headings  a second copy of the headers of a hundred that have not
//	staged/000012346-HASH.seg       one that may yet be committed
//	blobs/HASH                      a piece of a model file
//	pieces/HASH                     a piece of a job
//	model-files                     which blobs make up which file: a copy of what the replicated state says
//	keyring                         a copy of the replicated state's
//	survivors                       the jobs that have outlasted the last expiry
//	thinned                         how far the keyring's disposal has been applied
//	in-backup                       the last segment that has yet to be copied from a locked backup
//	offers/                         links to the index's tables, for a peer to copy
//	index/                          Pebble: derived from the segments, and expendable
//
// Every file but the index's and the headings' is its content followed by the content's hash.
type folder string

func (f folder) join(names ...string) string {
	return filepath.Join(append([]string{string(f)}, names...)...)
}

func (f folder) segment(number uint64) string {
	return f.join("segments", fmt.Sprintf("%06d", number/1000), fmt.Sprintf("%09d.seg", number))
}

func (f folder) writeSegment(h store.Head, data []byte) error {
	return checksummed.Write(f.segment(h.Number), data, h.Hash)
}

func (f folder) staged(h store.Head) string {
	return f.join("staged", fmt.Sprintf("%09d-%x.seg", h.Number, h.Hash))
}

func (f folder) blob(hash store.Digest) string { return f.join("blobs", hex.EncodeToString(hash[:])) }

// blobs lists the blobs on disk, sound or not.
func (f folder) blobs() []store.Digest { return f.hashes("blobs") }

func (f folder) hashes(within string) (hashes []store.Digest) {
	entries, _ := os.ReadDir(f.join(within)) // what can't be listed counts as missing
	for _, e := range entries {
		if hash, err := hex.DecodeString(e.Name()); err == nil && len(hash) == sha256.Size {
			hashes = append(hashes, store.Digest(hash))
		}
	}
	return hashes
}

func (f folder) allStaged() (paths []string) { return durable.Glob(f.join("staged"), "[0-9]*.seg") }

// stagedByNumber lists the files in the folder of the staged segments, whether or not they are whole.
func (f folder) stagedByNumber() map[uint64][]string {
	paths := map[uint64][]string{}
	entries, _ := os.ReadDir(f.join("staged"))
	for _, e := range entries {
		var number uint64
		if _, err := fmt.Sscanf(e.Name(), "%d-", &number); err == nil {
			paths[number] = append(paths[number], f.join("staged", e.Name()))
		}
	}
	return paths
}

// damagedStaged lists the files of staged segments that don't match their hashes.
func (f folder) damagedStaged() (damaged []string) {
	for _, path := range f.allStaged() {
		if _, _, err := segmentFile.Read(path); errors.Is(err, checksummed.ErrDamaged) {
			damaged = append(damaged, path)
		}
	}
	return damaged
}

// dropPartial deletes what a crash has left half written. Of the log's many folders, it looks only in those at either end.
func (f folder) dropPartial() {
	os.RemoveAll(f.join(incomingIndex))
	dirs := durable.Glob(string(f), "*")
	for _, within := range []string{"segments/*", "stubs/*"} {
		if all := durable.Glob(string(f), within); len(all) > 0 {
			dirs = append(dirs, all[0], all[len(all)-1])
		}
	}
	for _, dir := range dirs {
		for _, path := range durable.Glob(dir, durable.TempPrefix+"*") {
			os.Remove(path)
		}
	}
}

// segmentFile reads the file of a segment.
var segmentFile = checksummed.Sum(store.SegmentHash)

// readExactly reads a file whose hash is known.
func readExactly(path string, want Item) ([]byte, error) {
	data, hash, err := checksummed.Sum(func(data []byte) store.Digest { return store.BlobOf(want.Number, data).Hash }).Read(path)
	if err == nil && hash != want.Hash {
		return nil, fmt.Errorf("%s holds something else", path)
	}
	return data, err
}

// unreadable reports whether a read failed in a way that says nothing of the file, and may pass.
func unreadable(err error) bool {
	_, fromDisk := errors.AsType[*fs.PathError](err)
	return fromDisk && !errors.Is(err, fs.ErrNotExist)
}

// peek returns the heading at the beginning of a segment's file, if that is short. It means nothing until its hash has been compared.
func (f folder) peek(number uint64) (h store.Heading) {
	if file, err := os.Open(f.segment(number)); err == nil {
		defer file.Close()
		beginning, _ := io.ReadAll(io.LimitReader(file, 4096))
		h, _ = store.ParseHeading(beginning)
	}
	return h
}

// numbers yields those that name the files in the folders of "segments" or "stubs", in the order of slices.All or
// slices.Backward. It passes over a file that is not in its number's place, where no read would find it. An error is the last that it yields.
func (f folder) numbers(within string, order func([]fs.DirEntry) iter.Seq2[int, fs.DirEntry]) iter.Seq2[uint64, error] {
	return func(yield func(uint64, error) bool) {
		list := func(names ...string) ([]fs.DirEntry, bool) {
			entries, err := os.ReadDir(f.join(names...))
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				yield(0, err)
				return nil, false
			}
			return entries, true
		}
		thousands, _ := list(within)
		for _, thousand := range order(thousands) {
			if !thousand.IsDir() {
				continue
			}
			files, ok := list(within, thousand.Name())
			if !ok {
				return
			}
			for _, file := range order(files) {
				digits, _, _ := strings.Cut(file.Name(), ".")
				number, _ := strconv.ParseUint(digits, 10, 64)
				path := f.join(within, thousand.Name(), file.Name())
				if (path == f.segment(number) || path == f.stubFile(number)) && !yield(number, nil) {
					return
				}
			}
		}
	}
}

// lastSegment returns the highest number that has a file or a stub.
func (f folder) lastSegment() (last uint64, err error) {
	for last, err = range f.numbers("segments", slices.Backward) {
		break
	}
	stub, unlisted := f.lastStub(last)
	return max(last, stub), cmp.Or(err, unlisted)
}

// after yields the later numbers that may have a file or a stub, from the highest down. It leaps over the thousands that have
// neither, since a stray file may have any number. An error is the last that it yields.
func (f folder) after(number uint64) iter.Seq2[uint64, error] {
	return func(yield func(uint64, error) bool) {
		next, err := f.lastSegment()
		for ; err == nil && next > number && yield(next, nil); next-- {
			if next%1000 == 0 {
				next, err = f.endBefore(next)
			}
		}
		if err != nil {
			yield(0, err)
		}
	}
}

// endBefore returns one more than the highest lower number that may have a file or a stub.
func (f folder) endBefore(number uint64) (uint64, error) {
	if _, err := os.Stat(filepath.Dir(f.segment(number - 1))); err == nil {
		return number, nil
	}
	end := uint64(1)
	for within, count := range map[string]uint64{"segments": 1, "stubs": cold.Hundred} {
		for first, err := range f.numbers(within, slices.Backward) {
			if err != nil {
				return number, err
			} else if first < number {
				end = max(end, first+count)
				break
			}
		}
	}
	return end, nil
}
