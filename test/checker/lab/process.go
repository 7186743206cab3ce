//go:build linux

package lab

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A Process is one node under a supervisor, which starts it again if it ends by itself.
type Process struct {
	Host string
	Argv []string
	Env  []string
	Log  string
	// WholeHost says that it starts other processes, which Pause and Resume then reach too.
	WholeHost bool
	// Crashed is told of every end that Kill or Terminate did not cause, as an *Exit, and of every failed restart.
	Crashed func(error)

	mu      sync.Mutex
	current *life
}

type life struct {
	process   *os.Process
	ended     chan struct{}
	status    error // once it has ended
	log       *logPipe
	resumeLog atomic.Pointer[func()]
}

// Start runs the node on its host, with more arguments if there are any.
func (p *Process) Start(more ...string) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.current != nil {
		return fmt.Errorf("%s is running", p.Host)
	}
	return p.start(more)
}

func (p *Process) start(more []string) error {
	log, err := os.OpenFile(p.Log, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o666)
	if err != nil {
		return err
	}
	logged, err := log.Seek(0, io.SeekEnd)
	if err != nil {
		return errors.Join(err, log.Close())
	}
	pipe, err := newLogPipe(log)
	if err != nil {
		return errors.Join(err, log.Close())
	}
	// nsenter leaves the mounts shared. `ip netns exec` would copy them, and keep
	// another store's disk from being unmounted.
	cmd := exec.Command("nsenter", append(append([]string{"--net=/run/netns/" + p.Host}, p.Argv...), more...)...)
	cmd.Stdout, cmd.Stderr, cmd.Env = pipe.in, pipe.in, append(os.Environ(), p.Env...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // out of the terminal's reach
	if err := cmd.Start(); err != nil {
		pipe.close()
		return err
	}
	l := &life{process: cmd.Process, ended: make(chan struct{}), log: pipe}
	p.current = l
	go func() {
		err := cmd.Wait()
		at := time.Now()
		l.readLog()
		pipe.close()
		l.status = err
		close(l.ended)
		exit := &Exit{Host: p.Host, Log: p.Log, At: at, Status: err, Cause: cause(cmd.ProcessState, p.Log, logged)}
		if !p.whileCurrent(l, func() { p.Crashed(exit) }) {
			return
		}
		time.Sleep(time.Second)
		p.whileCurrent(l, func() {
			if err := p.start(more); err != nil {
				p.Crashed(err)
			}
		})
	}()
	return nil
}

func (p *Process) whileCurrent(l *life, f func()) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.current != l {
		return false
	}
	f()
	return true
}

// Kill is kill -9. It returns once the process is gone.
func (p *Process) Kill() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if l := p.current; l != nil {
		p.current = nil
		l.process.Kill() // it may have ended already
		<-l.ended
	}
}

// Terminate sends SIGTERM, and returns an error unless the process exits with the status 0. It is killed if ctx ends first.
func (p *Process) Terminate(ctx context.Context) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	l := p.current
	if l == nil {
		return fmt.Errorf("%s is not running", p.Host)
	}
	p.current = nil
	l.process.Signal(syscall.SIGTERM) // if it has ended already, its status says how
	defer context.AfterFunc(ctx, func() { l.process.Kill() })()
	if <-l.ended; l.status != nil {
		return fmt.Errorf("after SIGTERM, %s ended with %w: see %s", p.Host, l.status, p.Log)
	}
	return nil
}

// Pause freezes the process until Resume. It runs none of its own code once Pause has
// returned, though a system call may yet be in progress.
func (p *Process) Pause() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.WholeHost {
		SignalHost(p.Host, "", syscall.SIGSTOP)
	}
	if l := p.current; l != nil {
		// The signal goes to one thread. The others run on until that one gets a core, and stops them.
		for l.process.Signal(syscall.SIGSTOP) == nil && !anyThreadStopped(l.process.Pid) {
			time.Sleep(time.Millisecond)
		}
	}
}

func anyThreadStopped(pid int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid))
	return slices.ContainsFunc(threads, func(path string) bool {
		status, _ := os.ReadFile(path)
		return bytes.Contains(status, []byte("\nState:\tT"))
	})
}

// Resume undoes Pause.
func (p *Process) Resume() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.WholeHost {
		SignalHost(p.Host, "", syscall.SIGCONT)
	}
	if p.current != nil {
		p.current.process.Signal(syscall.SIGCONT) // it may have ended already
	}
}

// StallLog makes the process's writes to its log block, until ResumeLog or its end.
func (p *Process) StallLog() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if l := p.current; l != nil {
		l.resumeLog.Store(new(l.log.stall()))
	}
}

// ResumeLog undoes StallLog.
func (p *Process) ResumeLog() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.current != nil {
		p.current.readLog()
	}
}

func (l *life) readLog() {
	if resume := l.resumeLog.Load(); resume != nil {
		(*resume)()
	}
}
