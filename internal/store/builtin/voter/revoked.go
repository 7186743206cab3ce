package voter

import (
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/builtin/consensus"
	"github.com/sliceproof/sliceproof/internal/store/builtin/state"
)

// Revoked returns the revocations that have been on the disk since the store started, which the caller must not change.
// They are kept in memory, since a store goes on serving outcomes when its state can no longer be read. They include
// those of entries that have yet to be applied, since one of them may have been acknowledged. known is false until a
// state has been read.
func (d *Disk) Revoked() (_ map[string]bool, known bool) {
	if revoked := d.revoked.Load(); revoked != nil {
		return *revoked, true
	}
	return nil, false
}

// noteRevoked is called while the voter is off, and noteCommand by its appender, so they never run at once.
func (d *Disk) noteRevoked(view *state.View, log *consensus.Log) error {
	tokens, err := view.Tokens()
	if err != nil {
		return err
	}
	for _, command := range log.After(view.Meta.Applied.Index) {
		tokens.Merge(state.ParseTokens(command))
	}
	d.addRevoked(tokens)
	return nil
}

func (d *Disk) noteCommand(command []byte) {
	if tokens := state.ParseTokens(command); len(tokens.Revoked) > 0 {
		d.addRevoked(tokens)
	}
}

func (d *Disk) addRevoked(tokens store.Tokens) {
	before, _ := d.Revoked()
	tokens.Merge(store.Tokens{Revoked: before})
	d.revoked.Store(&tokens.Revoked)
}
