package archive

import (
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
	"github.com/sliceproof/sliceproof/internal/store/builtin/checksummed"
)

// An Inventory says what an archive should hold.
type Inventory struct {
	Head  store.Head
	Parts []builtin.PartList
	// Revision tells a newer list of parts from an older one.
	Revision int64
}

// Chunks lists the chunks of all the parts.
func (i Inventory) Chunks() (chunks []store.Digest) {
	for _, part := range i.Parts {
		chunks = append(chunks, part.Chunks...)
	}
	return chunks
}

// SaveParts keeps a copy of the list of parts, for when the store is not voting.
func (a *Archive) SaveParts(parts []builtin.PartList) error {
	return checksummed.Save(a.dir.join("parts"), parts)
}

// Parts returns the list that was last saved, if it is sound.
func (a *Archive) Parts() []builtin.PartList { return a.dir.parts() }

func (f folder) parts() (parts []builtin.PartList) {
	if checksummed.Load(f.join("parts"), &parts) != nil {
		return nil
	}
	return parts
}
