package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
)

// The log lies in the same database as the state that it is applied to, under keys that begin with
// capitals. Pebble's writes reach the disk in order, so after any crash the state is not ahead of the log.
var voteKey, afterEntries = []byte("V"), []byte("M")

func entryKey(index uint64) []byte { return binary.BigEndian.AppendUint64([]byte("L"), index) }

// A Vote is the highest term that a member has seen, and whom it voted for in that term, if anyone.
type Vote struct{ Term, For uint64 }

// SpentVote is the vote of a member that may have voted in a term and forgotten for whom. Recording a vote for
// itself keeps it from voting twice in that term, and elects nobody.
func SpentVote(term uint64, self int) Vote { return Vote{term, id(self)} }

// Save writes the vote, with no fsync.
func (v Vote) Save(w pebble.Writer) error { return w.Set(voteKey, codec.Marshal(v), pebble.NoSync) }

// A Log is a member's log as it lies on disk.
type Log struct {
	Vote Vote
	// applied is the last entry that the state reflects, and base the one before the first of entries.
	applied, base recovery.Position
	entries       []*pb.Entry
}

func position(e *pb.Entry) recovery.Position {
	return recovery.Position{Term: e.GetTerm(), Index: e.GetIndex()}
}

// ReadLog reads the log in a database, and checks that it fits a state that has applied that entry.
func ReadLog(db *pebble.DB, applied recovery.Position) (*Log, error) {
	l := &Log{applied: applied, base: applied}
	value, closer, err := db.Get(voteKey)
	if err != nil {
		return nil, fmt.Errorf("the vote: %w", err)
	}
	if err := errors.Join(codec.Unmarshal(value, &l.Vote), closer.Close()); err != nil {
		return nil, fmt.Errorf("the vote: %w", err)
	}
	if l.entries, err = readEntries(db); err != nil {
		return nil, err
	}
	if len(l.entries) > 0 && l.entries[0].GetIndex() <= applied.Index {
		l.base, l.entries = position(l.entries[0]), l.entries[1:]
	}
	fits := l.base == applied
	for i, e := range l.entries {
		if e.GetIndex() != l.base.Index+uint64(i)+1 {
			return nil, fmt.Errorf("the Raft log lacks entry %d", l.base.Index+uint64(i)+1)
		}
		fits = fits || position(e) == applied
	}
	if !fits || l.Vote.Term < l.Last().Term {
		return nil, errors.New("the Raft log does not fit the state")
	}
	return l, nil
}

func readEntries(db *pebble.DB) (entries []*pb.Entry, _ error) {
	it, err := db.NewIter(&pebble.IterOptions{LowerBound: entryKey(0), UpperBound: afterEntries})
	if err != nil {
		return nil, err
	}
	for it.First(); it.Valid() && err == nil; it.Next() {
		entries = append(entries, &pb.Entry{})
		err = proto.Unmarshal(it.Value(), entries[len(entries)-1])
	}
	return entries, errors.Join(err, it.Close())
}

// CopyAfter copies a database, but for the log's entries up to one.
func CopyAfter(from, to *pebble.DB, index uint64) error {
	it, err := from.NewIter(nil)
	if err != nil {
		return err
	}
	for it.First(); it.Valid() && err == nil; it.Next() {
		if bytes.Compare(it.Key(), entryKey(0)) < 0 || bytes.Compare(it.Key(), entryKey(index)) > 0 {
			err = to.Set(it.Key(), it.Value(), pebble.NoSync)
		}
	}
	return errors.Join(err, it.Close())
}

// Last returns the end of the log.
func (l *Log) Last() recovery.Position {
	if len(l.entries) == 0 {
		return l.base
	}
	return position(l.entries[len(l.entries)-1])
}

// After returns the commands of the entries after one, committed or not.
func (l *Log) After(index uint64) (commands [][]byte) {
	for _, e := range l.entries {
		if _, command := splitEntry(e.GetData()); len(command) > 0 && e.GetIndex() > index {
			commands = append(commands, command)
		}
	}
	return commands
}

// Unapplied yields the position and the command of each entry that the state does not reflect. A command may be empty.
func (l *Log) Unapplied(yield func(recovery.Position, []byte) bool) {
	for _, e := range l.entries {
		if _, command := splitEntry(e.GetData()); e.GetIndex() > l.applied.Index && !yield(position(e), command) {
			return
		}
	}
}

// An entry's data is a random number, by which its proposer knows it, and then the command.

func joinEntry(proposal uint64, command []byte) []byte {
	return append(binary.BigEndian.AppendUint64(make([]byte, 0, 8+len(command)), proposal), command...)
}

func splitEntry(data []byte) (proposal uint64, command []byte) {
	if len(data) < 8 {
		return 0, nil // a new leader's first entry
	}
	return binary.BigEndian.Uint64(data), data[8:]
}
