package history

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"errors"
	"io"
	"os"
	"sync"
	"time"
)

// A Recorder collects a History from many goroutines.
type Recorder struct {
	began time.Time
	mu    sync.Mutex
	h     History
}

// NewRecorder starts the run's clock.
func NewRecorder() *Recorder {
	now := time.Now()
	return &Recorder{began: now, h: History{Setup: Setup{Began: now}}}
}

// NewRecorderAt goes on with another process's clock.
func NewRecorderAt(origin time.Time) *Recorder {
	now := time.Now()
	return &Recorder{began: now.Add(origin.Sub(now))}
}

// Origin is when the run's clock started, by the wall clock as it is now set.
func (r *Recorder) Origin() time.Time {
	now := time.Now()
	return now.Round(0).Add(r.began.Sub(now))
}

// Now reads the run's clock.
func (r *Recorder) Now() time.Duration { return time.Since(r.began) }

// Edit gives f the history to itself.
func (r *Recorder) Edit(f func(*History)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f(&r.h)
}

// A line of a history's file has one of these fields.
type line struct {
	Setup      *Setup      `json:",omitempty"`
	Call       *Call       `json:",omitempty"`
	Switch     *Switch     `json:",omitempty"`
	Fault      *Fault      `json:",omitempty"`
	Harm       *Harm       `json:",omitempty"`
	Demand     *Demand     `json:",omitempty"`
	Memory     *Memory     `json:",omitempty"`
	Token      *Token      `json:",omitempty"`
	Checkpoint *Checkpoint `json:",omitempty"`
}

// Write saves h as compressed lines of JSON, so that zgrep finds a request's calls.
func (h *History) Write(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	z, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // the level is a valid one
	lines := json.NewEncoder(z)
	put := func(l line) { err = errors.Join(err, lines.Encode(l)) }
	put(line{Setup: &h.Setup})
	for i := range h.Faults {
		put(line{Fault: &h.Faults[i]})
	}
	for i := range h.Harms {
		put(line{Harm: &h.Harms[i]})
	}
	for i := range h.Demands {
		put(line{Demand: &h.Demands[i]})
	}
	for i := range h.Switches {
		put(line{Switch: &h.Switches[i]})
	}
	for i := range h.Memory {
		put(line{Memory: &h.Memory[i]})
	}
	for i := range h.Tokens {
		put(line{Token: &h.Tokens[i]})
	}
	for i := range h.Checkpoints {
		put(line{Checkpoint: &h.Checkpoints[i]})
	}
	for i := range h.Calls {
		put(line{Call: &h.Calls[i]})
	}
	return errors.Join(err, z.Close(), file.Close())
}

// Read inverts Write.
func Read(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	z, err := gzip.NewReader(bufio.NewReader(file))
	if err != nil {
		return nil, err
	}
	var h History
	for lines := json.NewDecoder(z); ; {
		var l line
		switch err := lines.Decode(&l); {
		case err == io.EOF:
			return &h, nil
		case err != nil:
			return nil, err
		case l.Setup != nil:
			h.Setup = *l.Setup
		case l.Call != nil:
			h.Calls = append(h.Calls, *l.Call)
		case l.Switch != nil:
			h.Switches = append(h.Switches, *l.Switch)
		case l.Fault != nil:
			h.Faults = append(h.Faults, *l.Fault)
		case l.Harm != nil:
			h.Harms = append(h.Harms, *l.Harm)
		case l.Demand != nil:
			h.Demands = append(h.Demands, *l.Demand)
		case l.Token != nil:
			h.Tokens = append(h.Tokens, *l.Token)
		case l.Checkpoint != nil:
			h.Checkpoints = append(h.Checkpoints, *l.Checkpoint)
		case l.Memory != nil:
			h.Memory = append(h.Memory, *l.Memory)
		}
	}
}
