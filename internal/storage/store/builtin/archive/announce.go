package archive

// Segments enter the index one by one, and a bulk segment takes many milliseconds. An in-line segment after it should not wait for that.
// But a committed segment is on disk already, as a staged file, and a reader needs only its hash to find it there. So the archive announces
// a segment as soon as it hears of the commit, and serves that segment by its number from then on. The index follows in its own time.
//
//  1. A segment is announced only if a chain of parents' hashes leads from a committed head, through that segment, to the index's head.
//  2. All of this is only memory. A segment that it lacks is announced when it has entered the index.

import (
	"context"
	"maps"
	"sync"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

const (
	// recentSegments is how far the announced head may be ahead of the index's, and how far behind that a segment is remembered.
	recentSegments = 64
	// maxRemembered leaves room for the segments that are staged and not committed.
	maxRemembered = 4 * recentSegments
)

// announcements are what an archive remembers of the segments around its head.
type announcements struct {
	mu sync.Mutex
	// staged has the segments that NoteStaged was given, committed or not, and committed has the announced ones among those.
	staged    map[store.Head]*Decided
	committed map[uint64]*Decided
	// indexed is the index's head, and head is that or a later one. grown is closed when head changes.
	indexed, head store.Head
	grown         chan struct{}
}

func newAnnouncements() *announcements {
	return &announcements{staged: map[store.Head]*Decided{}, committed: map[uint64]*Decided{}, grown: make(chan struct{})}
}

// StageNew is Stage for a segment that is about to be committed. It parses the segment while the disk works, so that Announce need not.
func (a *Archive) StageNew(number uint64, data []byte) error {
	parsed := make(chan *Decided, 1)
	go func() {
		h, unparsed := store.ParseHeading(data)
		if s, err := store.ParseSegment(data); err == nil && unparsed == nil {
			parsed <- new(decidedBy(h, s, len(data)))
		}
		close(parsed)
	}()
	err := a.Stage(number, data)
	d, n := <-parsed, a.announced
	n.mu.Lock()
	defer n.mu.Unlock()
	if err == nil && d != nil && len(n.staged) < maxRemembered {
		n.staged[d.Head()] = d
	}
	return err
}

// Announce takes a head that is committed. It does no I/O.
func (a *Archive) Announce(committed store.Head) {
	n := a.announced
	n.mu.Lock()
	defer n.mu.Unlock()
	if committed.Number <= n.head.Number || committed.Number > n.indexed.Number+recentSegments {
		return
	}
	var chain []*Decided
	for at := committed; at != n.head; {
		d := n.staged[at]
		if d == nil || at.Number <= n.head.Number {
			return
		}
		chain, at = append(chain, d), store.Head{Number: at.Number - 1, Hash: d.Parent}
	}
	for _, d := range chain {
		n.committed[d.Number] = d
	}
	n.setHead(committed)
}

// follow is told of each new head of the index. Only the next segment keeps what has been announced, since any other may begin another history.
func (n *announcements) follow(indexed store.Head) {
	n.mu.Lock()
	defer n.mu.Unlock()
	announced := n.committed[indexed.Number]
	if next := indexed.Number == n.indexed.Number+1; !next || announced != nil && announced.Head() != indexed {
		n.forget()
	}
	if n.indexed = indexed; n.committed[indexed.Number] == nil {
		if d := n.staged[indexed]; d != nil {
			n.committed[d.Number] = d
		}
		n.setHead(indexed)
	}
	isOld := func(d *Decided) bool { return d.Number+recentSegments <= indexed.Number }
	maps.DeleteFunc(n.staged, func(_ store.Head, d *Decided) bool { return isOld(d) })
	maps.DeleteFunc(n.committed, func(_ uint64, d *Decided) bool { return isOld(d) })
}

// forget and setHead need n.mu.
func (n *announcements) forget() {
	clear(n.staged)
	clear(n.committed)
}

func (n *announcements) setHead(head store.Head) {
	close(n.grown)
	n.head, n.grown = head, make(chan struct{})
}

// Retract takes back all that has been announced beyond the index. It is for a new incarnation, which may have gone on without those segments.
func (a *Archive) Retract() {
	n := a.announced
	n.mu.Lock()
	defer n.mu.Unlock()
	n.forget()
	n.setHead(n.indexed)
}

// AnnouncedHead is Head for the segments that can be read by their numbers, whether or not the index has them.
func (a *Archive) AnnouncedHead() (store.Head, <-chan struct{}) {
	n := a.announced
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.head, n.grown
}

func (n *announcements) find(number uint64) *Decided {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.committed[number]
}

// Announced is Decided, but reads nothing for a recent segment, and gives that as it was committed. The caller must not change the result.
func (a *Archive) Announced(ctx context.Context, number uint64) (Decided, error) {
	if d := a.announced.find(number); d != nil {
		return *d, nil
	}
	return a.Decided(ctx, number)
}

// readAnnounced is for a segment that the index lacks.
func (a *Archive) readAnnounced(number uint64) (kept, error) {
	if d := a.announced.find(number); d != nil {
		if held, _ := a.Get(d.Head()); held.Data != nil {
			return kept{Heading: d.Heading, data: held.Data}, nil
		}
	}
	return kept{}, ErrMissing
}
