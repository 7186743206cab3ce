package member

// The failure. A and B have a pact without C. B restarts, and the recovery turns off A's voter. B is then lost for good, and C returns with
// its voter on. A can't join, since C has no leader, and a recovery needs B. Yet A has forgotten nothing.
//
// So a store whose voter only a pact's recovery has turned off is intact, and may resume. To Raft, that store was only paused. It has all that
// the pact committed, and any store that the recovery has started shuts the absent stores out until its own state is confirmed.
//
// No other recovery leaves a store intact. A store that was not chosen could outvote the best log, together with a store that was chosen.

import (
	"errors"

	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
)

// remembers reports whether the voter runs, and is known to have forgotten nothing.
func (m *Member) remembers() bool {
	v := m.running.Load()
	return v != nil && v.Err() == nil && (m.settled.Load() != nil || m.intact.Load() != nil)
}

// stillIntact reports whether a log that has just been read has all that it had when the voter was turned off. It needs m.lifecycle.
func (m *Member) stillIntact(log recovery.Position, term uint64) bool {
	if was := m.intact.Load(); was != nil && (log.Before(was.Log) || term < was.Term) {
		m.intact.Store(nil)
	}
	return m.intact.Load() != nil
}

// resume turns on the voter of a store that is intact.
func (m *Member) resume() error {
	m.lifecycle.Lock()
	defer m.lifecycle.Unlock()
	if m.running.Load() != nil || m.intact.Load() == nil {
		return nil
	}
	log, term, err := m.readLog()
	if !m.stillIntact(log, term) || err != nil {
		return errors.Join(errors.New("the log is not as it was before the last recovery"), err)
	}
	m.gate.Claim(freshNonce())
	m.Log.Info("voting again, since a recovery was cut short")
	return m.turnOn("resumed", term, m.floor)
}
