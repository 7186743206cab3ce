//go:build linux

package lab

import (
	"bytes"
	"os"
	"sync"
)

// A logPipe carries one process's output to its log file, as a log shipper would, and can hang like one.
type logPipe struct {
	in      *os.File
	stalled sync.Mutex
	drained chan struct{}
}

// pipeSize is more than a pipe and its reader hold.
const pipeSize = 256 << 10

// newLogPipe closes log once the pipe has been closed and drained.
func newLogPipe(log *os.File) (*logPipe, error) {
	out, in, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	p := &logPipe{in: in, drained: make(chan struct{})}
	go func() {
		defer close(p.drained)
		defer log.Close()
		defer out.Close()
		buffer := make([]byte, 32<<10)
		for {
			n, err := out.Read(buffer)
			if err != nil {
				return
			}
			p.stalled.Lock()
			log.Write(bytes.ReplaceAll(buffer[:n], []byte{0}, nil)) // less the filling
			p.stalled.Unlock()
		}
	}()
	return p, nil
}

// stall stops reading and fills the pipe, so that the very next write blocks. resume may be called twice.
func (p *logPipe) stall() (resume func()) {
	p.stalled.Lock()
	go p.in.Write(make([]byte, pipeSize))
	return sync.OnceFunc(p.stalled.Unlock)
}

// close returns when all that was written is in the file.
func (p *logPipe) close() {
	p.in.Close()
	<-p.drained
}
