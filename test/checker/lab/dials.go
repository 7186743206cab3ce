//go:build linux

package lab

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"time"
)

const dialsVariable = "SLICEPROOF_CHECKER_DIALS"

// Dials set one host's wall clock and the speed and health of its disk, at once and across restarts.
// They are a file that a program from `checker build` maps: see planted/dials.go.
type Dials struct{ path string }

// HasDials reports whether a program was built to heed them.
func HasDials(program string) (bool, error) {
	text, err := os.ReadFile(program)
	return bytes.Contains(text, []byte(dialsVariable)), err
}

// NewDials makes the file, with a true clock and no delay.
func NewDials(path string) (Dials, error) {
	return Dials{path}, os.WriteFile(path, make([]byte, 4*8), 0o666)
}

// Env is the entry of a process's environment that names the dials.
func (d Dials) Env() string { return dialsVariable + "=" + d.path }

// SetClock puts the wall clock so many whole seconds ahead of the true time.
func (d Dials) SetClock(offset time.Duration) error { return d.write(0, int64(offset/time.Second)) }

// SetSyncDelay makes every fsync take so much longer.
func (d Dials) SetSyncDelay(delay time.Duration) error {
	return d.write(1, int64(delay/time.Second), int64(delay%time.Second))
}

// Calls is a kind of system call on files.
type Calls int64

const (
	NoCalls Calls = iota
	Reads
	Syncs
)

func (c Calls) String() string { return [...]string{"no calls", "reads", "fsyncs"}[c] }

// SetFailing makes every call of that kind fail with EIO.
func (d Dials) SetFailing(calls Calls) error { return d.write(3, int64(calls)) }

func (d Dials) write(word int64, values ...int64) error {
	file, err := os.OpenFile(d.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	data, _ := binary.Append(nil, binary.NativeEndian, values) // they have a fixed size
	_, err = file.WriteAt(data, 8*word)
	return errors.Join(err, file.Close())
}
