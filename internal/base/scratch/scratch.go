// Package scratch holds secret bytes that may not fit in memory.
//
// It promises that nothing on the disk outlasts the process or can be read by another. The file is in the folder that TMPDIR
// names, and is unlinked at once. Its blocks are encrypted with a key that only the File has, and a damaged block is an error.
// The package imports nothing of the project.
package scratch

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
)

const (
	blockSize = 256 << 10
	// sealedSize is a block with its tag.
	sealedSize = blockSize + 16
)

// ErrDisk is in every error that comes from the disk.
var ErrDisk = errors.New("a large model needs room in the folder that TMPDIR names")

// A File grows at its end, and is read anywhere. It is safe for concurrent use. The collector closes a File that nothing refers to.
type File struct {
	memory int64 // how many of the first bytes stay off the disk

	mu     sync.RWMutex
	held   [][]byte // the first blocks
	sealed int64    // counts the blocks after those, which are on the disk
	last   []byte   // the block that is not yet full
	disk   *os.File // nil until a block needs it
	cipher cipher.AEAD
	err    error // which ends all writing

	failure atomic.Pointer[error] // the disk's first, in writing or in reading
}

// New returns an empty File, which uses the disk only after about so many bytes.
func New(memory int64) *File { return &File{memory: memory} }

// Size counts the bytes that have been written.
func (f *File) Size() int64 {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.size()
}

// Err returns the first failure of the disk, in writing or in reading.
func (f *File) Err() error {
	if err := f.failure.Load(); err != nil {
		return *err
	}
	return nil
}

func (f *File) failed(cause error) error {
	err := fmt.Errorf("%w: %w", ErrDisk, cause)
	f.failure.CompareAndSwap(nil, &err)
	return err
}

func (f *File) size() int64 { return (int64(len(f.held))+f.sealed)*blockSize + int64(len(f.last)) }

func (f *File) Write(data []byte) (int, error) {
	if _, err := f.Append(data); err != nil {
		return 0, err
	}
	return len(data), nil
}

// Append is Write that returns the offset of the data.
func (f *File) Append(data []byte) (offset int64, _ error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	offset = f.size()
	for len(data) > 0 && f.err == nil {
		n := min(len(data), blockSize-len(f.last))
		if f.last, data = append(f.last, data[:n]...), data[n:]; len(f.last) < blockSize {
			break
		}
		if f.size() <= f.memory {
			f.held, f.last = append(f.held, f.last), make([]byte, 0, blockSize)
		} else if err := f.seal(); err != nil {
			f.err = f.failed(err)
		}
	}
	return offset, f.err
}

var buffers = sync.Pool{New: func() any { return new([sealedSize]byte) }}

// seal moves the last block to the disk.
func (f *File) seal() (err error) {
	if f.disk == nil {
		if f.disk, err = os.CreateTemp("", "sliceproof-scratch-"); err != nil {
			return err
		}
		os.Remove(f.disk.Name())
		key := make([]byte, 32)
		rand.Read(key)
		block, _ := aes.NewCipher(key) // neither of these fails for such a key
		f.cipher, _ = cipher.NewGCM(block)
	}
	buffer := buffers.Get().(*[sealedSize]byte)
	defer buffers.Put(buffer)
	if _, err := f.disk.WriteAt(f.cipher.Seal(buffer[:0], nonce(f.sealed), f.last, nil), f.sealed*sealedSize); err != nil {
		return err
	}
	f.sealed, f.last = f.sealed+1, f.last[:0]
	return nil
}

// nonce is a block's place on the disk. No place is written twice, since a failed write is the last.
func nonce(place int64) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 4, 12), uint64(place))
}

func (f *File) ReadAt(to []byte, offset int64) (n int, _ error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	buffer := buffers.Get().(*[sealedSize]byte)
	defer buffers.Put(buffer)
	for n < len(to) {
		at := offset + int64(n)
		if at < 0 || at >= f.size() {
			return n, io.EOF
		}
		block, err := f.block(at/blockSize, buffer)
		if err != nil {
			return n, f.failed(fmt.Errorf("reading it back: %w", err))
		}
		n += copy(to[n:], block[at%blockSize:])
	}
	return n, nil
}

func (f *File) block(i int64, buffer *[sealedSize]byte) ([]byte, error) {
	place := i - int64(len(f.held))
	if place < 0 {
		return f.held[i], nil
	} else if place == f.sealed {
		return f.last, nil
	}
	if _, err := f.disk.ReadAt(buffer[:], place*sealedSize); err != nil {
		return nil, err
	}
	return f.cipher.Open(buffer[:0], nonce(place), buffer[:], nil)
}

// Close frees the memory and the disk. The File is then empty, and takes no more.
func (f *File) Close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.disk != nil {
		f.disk.Close()
		os.Remove(f.disk.Name()) // Windows does not unlink an open file
	}
	f.held, f.sealed, f.last, f.err = nil, 0, nil, os.ErrClosed
}
