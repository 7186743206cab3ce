package submit

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// AcceptancesFile has the signed acceptance of each request that is waiting for its result, or that a run ended
// without a result for. An audit can hold the operator to them.
const AcceptancesFile = "acceptances.jsonl"

// saveEvery bounds how often the file is written, and so how many acceptances a kill can lose.
const saveEvery = 500 * time.Millisecond

// acceptances keeps a folder's AcceptancesFile. It never removes a line that an earlier run wrote.
type acceptances struct {
	path    string
	earlier [][]byte
	signed  map[client.Accepted][]logproof.Acceptance // of the earlier lines, whose notes are left out of the keys
	changed chan struct{}

	mu   sync.Mutex
	open map[string][]byte // by ID
	used bool              // this run has had one
}

func readAcceptances(dir string) (*acceptances, error) {
	a := &acceptances{
		path: filepath.Join(dir, AcceptancesFile), signed: map[client.Accepted][]logproof.Acceptance{},
		changed: make(chan struct{}, 1), open: map[string][]byte{},
	}
	file, err := os.ReadFile(a.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for line := range bytes.Lines(file) {
		a.earlier = append(a.earlier, slices.Concat(bytes.TrimSpace(line), []byte("\n")))
		var accepted client.Accepted
		if json.Unmarshal(line, &accepted) == nil {
			note, _ := logproof.ReadAcceptance([]byte(accepted.Acceptance)) // one that is damaged contradicts nothing
			accepted.Acceptance = ""
			a.signed[accepted] = append(a.signed[accepted], note)
		}
	}
	return a, nil
}

// add keeps an acceptance until it is met.
func (a *acceptances) add(s client.Submission) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.open[s.ID], a.used = slices.Concat(s.Accepted, []byte("\n")), true
	select {
	case a.changed <- struct{}{}:
	default:
	}
}

// met drops an acceptance whose result is under the folder's checkpoint.
func (a *acceptances) met(id string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.open, id)
}

// keepSaving saves the file soon after each new acceptance, until ctx ends. An operator that has dropped a
// request can say "pending" for ever, so such a run is likely to end by a kill.
func (a *acceptances) keepSaving(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-a.changed:
		}
		if err := a.save(); err != nil {
			return err
		}
		process.Sleep(ctx, saveEvery)
	}
}

// save replaces the file in one step, so that no crash leaves a line that an audit would stop at.
func (a *acceptances) save() error {
	a.mu.Lock()
	lines, used := slices.AppendSeq(slices.Clone(a.earlier), maps.Values(a.open)), a.used
	a.mu.Unlock()
	if !used {
		return nil
	}
	if len(lines) > 0 {
		slices.SortFunc(lines, bytes.Compare)
		return durable.WriteFile(a.path, bytes.Join(slices.CompactFunc(lines, bytes.Equal), nil))
	}
	if err := os.Remove(a.path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
