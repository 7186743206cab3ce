//go:build linux

package lab

import (
	"context"
	"fmt"
	"os/exec"
	"strings"

	"golang.org/x/sys/unix"
)

// Starve confines the processes to two cores for good, and keeps those busy until ctx
// ends. Their threads then lose a core in the midst of steps that otherwise take microseconds.
func Starve(ctx context.Context, processes ...*Process) error {
	cores, err := Confine(2, processes...)
	if err != nil {
		return err
	}
	for range cores {
		// The loop ends with the checker too, however that ends.
		hog := exec.CommandContext(ctx, "taskset", "-c", strings.Join(cores, ","), "sh", "-c", "while kill -0 $PPID; do :; done")
		if err := hog.Start(); err != nil {
			return err
		}
		go hog.Wait()
	}
	return nil
}

// Confine keeps running processes to the first few cores, until they end, and names those.
func Confine(count int, processes ...*Process) ([]string, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	var cores []string
	for i := 0; len(cores) < min(count, allowed.Count()); i++ {
		if allowed.IsSet(i) {
			cores = append(cores, fmt.Sprint(i))
		}
	}
	for _, p := range processes {
		if err := p.confine(strings.Join(cores, ",")); err != nil {
			return nil, err
		}
	}
	return cores, nil
}

func (p *Process) confine(cores string) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.current == nil {
		return fmt.Errorf("%s is not running", p.Host)
	}
	if out, err := exec.Command("taskset", "-apc", cores, fmt.Sprint(p.current.process.Pid)).CombinedOutput(); err != nil {
		return fmt.Errorf("confining %s: %w: %s", p.Host, err, out)
	}
	return nil
}
