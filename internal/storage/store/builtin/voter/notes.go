package voter

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/consensus"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
)

// Notes are what a store must know to confirm a lease. They are kept in memory, since it confirms leases while it is
// not voting, and while its disk is slow or can't be read. They cover the entries that have yet to be applied, since one
// of those may have been acknowledged.
type Notes struct {
	builtin.Confirmation
	Stop state.Stop // zero unless the disk has one

	steps []step // the latest that led to these notes
}

// A step is what was applied between the notes that had some sum, and the next.
type step struct {
	from   uint64
	gained store.Tokens
}

// Since returns the tokens that have been applied since the notes had some sum, or else all of them.
func (n *Notes) Since(sum uint64) (tokens store.Tokens, onlyNews bool) {
	first := slices.IndexFunc(n.steps, func(s step) bool { return s.from == sum })
	if first < 0 {
		return n.Tokens, false
	}
	for _, s := range n.steps[first:] {
		tokens.Merge(s.gained)
	}
	return tokens, true
}

// Notes returns nil until a state has been read. The caller must not change them.
func (d *Disk) Notes() *Notes { return d.notebook.notes.Load() }

type notebook struct {
	notes atomic.Pointer[Notes]

	mu      sync.Mutex
	applied store.Tokens
	logged  store.Tokens // every token and revocation that has been on the disk since the store started
	stop    state.Stop
}

// noteDisk takes in a state, and the log that follows it.
func (n *notebook) noteDisk(view *state.View, log *consensus.Log) error {
	return n.noteState(view, log.After(view.Meta.Applied.Index)...)
}

func (n *notebook) noteState(view *state.View, later ...[]byte) error {
	tokens, err := view.Tokens()
	if err != nil {
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.applied, n.stop = tokens, view.Meta.Stop
	n.add(state.Command{Tokens: &tokens})
	for _, data := range later {
		if c, ok := state.ParseForLease(data); ok {
			n.add(c)
		}
	}
	n.publish()
	return nil
}

// noteCommand takes in an entry that is about to be appended to the log.
func (n *notebook) noteCommand(data []byte) {
	if c, ok := state.ParseForLease(data); ok {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.add(c)
		n.publish()
	}
}

// add leaves out a command's limits, since the state may yet refuse them.
func (n *notebook) add(c state.Command) {
	if c.Tokens != nil {
		n.logged.Merge(store.Tokens{Issued: c.Tokens.Issued, Revoked: c.Tokens.Revoked})
	}
	if c.Stop != nil {
		n.stop = *c.Stop
	}
}

func (n *notebook) publish() {
	c := builtin.Confirmation{Tokens: n.applied, Pending: n.logged.Beyond(n.applied)}
	c.Sum = c.Hash()
	notes := &Notes{Confirmation: c, Stop: n.stop}
	if last := n.notes.Load(); last != nil {
		const keptSteps = 32
		next := step{from: last.Sum}
		next.gained.Merge(n.applied.Beyond(last.Tokens)) // which would keep the room of all
		notes.steps = append(slices.Clone(last.steps[max(len(last.steps)-keptSteps, 0):]), next)
	}
	n.notes.Store(notes)
}
