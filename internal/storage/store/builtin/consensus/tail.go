package consensus

// A log's tail is the entries that its state has not applied. A snapshot leaves them out, since they may never be committed. A store that
// takes the place of a forgetful voter needs them all the same: it may have acknowledged them. On the wire, a tail is its entries, each after
// its length, and then a length of zero.

import (
	"bufio"
	"io"

	"github.com/cockroachdb/pebble/v2"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"
)

// maxEntry bounds an entry on the wire, so that a damaged length can't exhaust the memory.
const maxEntry = 256 << 20

// WriteTail writes the entries that the state does not reflect.
func (l *Log) WriteTail(w io.Writer) error {
	for _, e := range l.entries {
		if e.GetIndex() > l.applied.Index {
			if _, err := protodelim.MarshalTo(w, e); err != nil {
				return err
			}
		}
	}
	_, err := protodelim.MarshalTo(w, &pb.Entry{})
	return err
}

// LoadTail puts what WriteTail wrote into a database, with no fsync. ReadLog then checks that the entries fit the state.
func LoadTail(db *pebble.DB, r *bufio.Reader) error {
	for {
		var e pb.Entry
		if err := (protodelim.UnmarshalOptions{MaxSize: maxEntry}).UnmarshalFrom(r, &e); err != nil || e.GetIndex() == 0 {
			return err
		}
		data, err := proto.Marshal(&e)
		if err != nil {
			return err
		}
		if err := db.Set(entryKey(e.GetIndex()), data, pebble.NoSync); err != nil {
			return err
		}
	}
}
