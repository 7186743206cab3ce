package archive

import (
	"os"
	"sync/atomic"

	"github.com/sliceproof/sliceproof/internal/cluster"
)

// openFiles keeps some segments' files open, since opening one costs more than all the
// rest of a shortcut. A file may be closed under a reader, whose read then fails.
type openFiles struct {
	dir  folder
	held []atomic.Pointer[openFile] // by the remainder of the segment's number
}

type openFile struct {
	*os.File
	number uint64
}

func newOpenFiles(dir folder) *openFiles {
	return &openFiles{dir, make([]atomic.Pointer[openFile], min(4096, 1+cluster.MaxFiles()/16))}
}

func (o *openFiles) readAt(number uint64, data []byte, offset int64) error {
	f := o.held[number%uint64(len(o.held))].Load()
	if f == nil || f.number != number {
		file, err := os.Open(o.dir.segment(number))
		if err != nil {
			return err
		}
		f = &openFile{file, number}
		defer o.replace(number, f)
	}
	_, err := f.ReadAt(data, offset)
	return err
}

func (o *openFiles) replace(number uint64, f *openFile) {
	if old := o.held[number%uint64(len(o.held))].Swap(f); old != nil {
		old.Close()
	}
}

// forget is for a segment that has been given a new file.
func (o *openFiles) forget(number uint64) { o.replace(number, nil) }

func (o *openFiles) close() {
	for i := range o.held {
		o.forget(uint64(i))
	}
}
