package archive

// A segment's header links the chain, and has the segment's entry in the transparency log. If the only copy of the header went with the
// segment's file, no earlier segment could be vouched for, and no later checkpoint signed. So the archive keeps a second copy of each header
// that no stub has: one line in a file for its hundred. A line is believed only if it has the hash that is sought. So the file needs no sync
// and no checksum, and the scrub adds whatever is missing.
//
// After a colon the line has the segment's counts, compressed with a checksum of their own. An index that has counted the segment keeps
// only the day's sums. So without these counts, an index that is rebuilt after the loss would give another usage than the others.

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/cold"
)

func (f folder) headingFile(number uint64) string {
	hundred := number / cold.Hundred
	return f.join("headings", fmt.Sprintf("%06d", hundred/1000), fmt.Sprintf("%09d.headings", hundred*cold.Hundred))
}

// A headingCopy is one line of such a file.
type headingCopy struct {
	store.Heading
	counts []byte // as the line has them. An earlier release wrote none
}

// usage returns nil if the line has no counts, or if they are damaged.
func (c headingCopy) usage() (usage []store.Usage) {
	compressed, _ := base64.StdEncoding.AppendDecode(nil, c.counts)
	if data, err := decompressor.DecodeAll(compressed, nil); err != nil || codec.Unmarshal(data, &usage) != nil {
		return nil
	}
	return usage
}

// copiedHeadings returns all that can be read of a segment's hundred.
func (f folder) copiedHeadings(number uint64) map[store.Head]headingCopy {
	copies := map[store.Head]headingCopy{}
	text, _ := os.ReadFile(f.headingFile(number))
	for line := range bytes.FieldsSeq(text) {
		line, counts, _ := bytes.Cut(line, []byte(":"))
		header, _ := base64.StdEncoding.AppendDecode(nil, line)
		if h, err := store.ParseHeading(header); err == nil && !h.Format1 {
			copies[h.Head()] = headingCopy{h, counts}
		}
	}
	return copies
}

// A headingCopier remembers one hundred's file, so it suits a caller that goes through the log in order.
type headingCopier struct {
	mu     sync.Mutex
	path   string
	copies map[store.Head]headingCopy
}

// copy ignores a failure, since the scrub comes by again. A second migration gives a twin another header under the same hash.
// entries gives those of the segment.
func (c *headingCopier) copy(f folder, k kept, entries func() (entries, error)) {
	if k.data == nil || k.Format1 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if path := f.headingFile(k.Number); path != c.path {
		c.path, c.copies = path, f.copiedHeadings(k.Number)
		os.MkdirAll(filepath.Dir(path), 0o700)
	}
	if had, copied := c.copies[k.Head()]; copied && had.Body == k.Body && len(had.counts) > 0 {
		return
	}
	e, _ := entries()
	counts := base64.StdEncoding.AppendEncode(nil, compressor.EncodeAll(codec.Marshal(e.Usage), nil))
	if file, err := os.OpenFile(c.path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600); err == nil {
		defer file.Close()
		fmt.Fprintf(file, "\n%s:%s", base64.StdEncoding.EncodeToString(k.Encode()), counts) // on a new line, even after one that a crash has cut short
		c.copies[k.Head()] = headingCopy{k.Heading, counts}
	}
}

// forget makes the next copy read its file again.
func (c *headingCopier) forget() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.path = ""
}

// copiedHeading returns that of a committed segment whose file can't be read.
func (a *Archive) copiedHeading(number uint64) (store.Heading, bool) {
	committed, unindexed := a.Find(number)
	for _, item := range a.Damage() { // which has the segments in the index's gaps
		if unindexed != nil && item.Number == number {
			committed = item
		}
	}
	h, copied := a.dir.copiedHeadings(number)[committed]
	return h.Heading, copied
}
