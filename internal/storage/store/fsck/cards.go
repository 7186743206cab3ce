package fsck

import "github.com/sliceproof/sliceproof/internal/storage/store"

// NoteVersions is for a segment that is read other than by CheckLog.
func (f *Findings) NoteVersions(segment *store.Segment) {
	if f.versions == nil {
		f.versions = map[store.Digest]uint64{}
	}
	var last store.Digest
	for _, o := range segment.Outcomes {
		if o.Header.Model != last && o.Failure == "" && !segment.Expired() {
			last, f.versions[o.Header.Model] = o.Header.Model, segment.Number
		}
	}
}

// CheckCards requires some files to have the card of each result that CheckLog has read. No receipt can be made without it.
func (f *Findings) CheckCards(files []store.FileBlobs) {
	for _, file := range files {
		if file.File.Name == store.CardFile {
			delete(f.versions, file.File.Model)
		}
	}
	for version, segment := range f.versions {
		f.Problem("the results of version %x, as in segment %d, have lost their card: publish the same file again", version, segment)
	}
}
