package state

import (
	"io"

	"github.com/sliceproof/sliceproof/internal/codec"
	"github.com/sliceproof/sliceproof/internal/store"
)

// Promised is what a state has confirmed, besides its outcomes and its models' files. Counts can't tell a later state
// from a rival one, as stores make that have gone on from old disks. These can.
type Promised struct {
	// Lasting has the publications, the switches and the changes to tokens, which every later state has too.
	Lasting map[string]bool
	// Open has the open requests. A later state has each open still, or in a later segment.
	Open map[store.Header]bool
}

// SnapshotPromised checks a snapshot, and returns what it has confirmed.
func SnapshotPromised(r io.Reader) (Promised, error) {
	p := Promised{Lasting: map[string]bool{}, Open: map[store.Header]bool{}}
	_, err := readSnapshot(r, func(key, value []byte) error {
		switch table(key[0]) {
		case summaryTable:
			var s summary
			if err := codec.Unmarshal(value, &s); err != nil {
				return err
			}
			p.Open[s.Header] = true
		case publishedTable: // whose value says only when
			p.Lasting[string(key)] = true
		case issuedTable, revokedTable, limitsTable, switchTable:
			if table(key[0]) != switchTable || string(value) != switchRefused {
				p.Lasting[string(key)+string(value)] = true
			}
		}
		return nil
	})
	return p, err
}
