// Package marknote keeps the latest store.Mark that a node has seen.
//
// It promises that a mark outlasts the process once Write has returned, unless the disk is slow or fails. It imports store and codec.
package marknote

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"os"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// A Note is a file with the latest mark that a node has seen. It is written in place, with no fsync, so it costs a call next to
// nothing. It outlasts the process, and may not outlast a power cut. Package lease saves the mark durably, a moment later.
type Note struct {
	Path string

	mu              sync.Mutex
	wanted, written store.Mark
	writing         context.Context // nil unless a write is under way. It ends with that, or when the disk has had its time
}

// notePatience is how long a disk that hangs holds up the calls, once.
const notePatience = 100 * time.Millisecond

// Read returns the zero value unless the file is sound.
func (n *Note) Read() (mark store.Mark) {
	data, _ := os.ReadFile(n.Path)
	rest, err := codec.UnmarshalFirst(data, &mark)
	if sum := sha256.Sum256(data[:len(data)-len(rest)]); err != nil || !bytes.HasPrefix(rest, sum[:]) {
		return store.Mark{}
	}
	return mark
}

// Write returns once the file has that mark or a later one, unless the disk fails or is slow.
func (n *Note) Write(mark store.Mark) {
	for {
		n.mu.Lock()
		n.wanted = n.wanted.Later(mark)
		lacking := n.written.Later(mark) != n.written
		if lacking && n.writing == nil {
			var done context.CancelFunc
			n.writing, done = context.WithTimeout(context.Background(), notePatience)
			go func(mark store.Mark) { n.put(mark); done() }(n.wanted)
		}
		writing := n.writing
		n.mu.Unlock()
		if !lacking {
			return
		}
		if <-writing.Done(); errors.Is(writing.Err(), context.DeadlineExceeded) {
			return
		}
	}
}

// put reports no failure, since package lease does.
func (n *Note) put(mark store.Mark) {
	if file, err := os.OpenFile(n.Path, os.O_CREATE|os.O_WRONLY, 0o600); err == nil {
		data := codec.Marshal(mark)
		sum := sha256.Sum256(data)
		file.Write(append(data, sum[:]...))
		file.Close()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.written, n.writing = mark, nil
}
