// Package chain lets one process store several segments at once.
//
// A segment names its parent's hash. If each waited for its parent's commit, the log would take one segment in every two round trips,
// which is seven a second between regions. So a segment is made on top of those that are still being stored, and the
// storage commits it only if its parent has become the head. That comparison is the one decision, as it is for a lone segment.
//
// What could go wrong: segments 8 and 9 are on their way, and both have the outcome of one request, which the storage still calls open.
// Both parents match, so both are committed, and the request has two outcomes. Or a second scheduler commits another segment 8, which
// decides the request. If this process's segment 9 were then committed, it would rest on a log that never was. These invariants prevent both:
//
//  1. A link is made from the statuses at one committed head, its base. Every segment between the base and the link is in the chain.
//  2. Each of those segments and the link either has only outcomes, or only files jobs. None lists a request that the link lists, and
//     none files jobs if the link does. A job is filed only once all its lines are decided, and they stay so. So no segment in between changes
//     a status or a record that the link goes by, and the link is the segment that would have been made after its parent's commit.
//  3. The storage commits a link only if the head has the hash of the link's parent. That hash covers all earlier segments. So
//     after a link has lost its place, every later link is refused, and is made again from a new base.
//
// Each link holds up all later ones. So whatever takes long is done before a segment has a place: the chain hashes its leaves first,
// and the caller sends a large body first.
//
// A chain is only memory. A crash leaves some first links committed and the others never, and no caller has been told of those others.
// The order of turns only saves work: a link that reaches the storage before its parent is refused.
//
// It promises that a link which the storage commits is the segment that would have been made with no chain. It imports only package store.
package chain

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// MaxOpen bounds the links that have not ended. A chain remembers as many more that have, for the bases that were read meanwhile.
const MaxOpen = 16

// ErrBroken means that a link's parent is not known to be committed, and will not be tried again. The caller must End its link, and may make another.
var ErrBroken = errors.New("the segment's parent has lost its place in the log")

// A Base is one reading of the storage. The statuses are those that Finish.Segment needs, as of the head, which has that time.
type Base struct {
	Head     store.Head
	Time     time.Time
	Statuses []store.Status
}

// A Chain is the segments that one process is storing. The zero value is empty. It is safe for concurrent use.
type Chain struct {
	mu     sync.Mutex
	places []*place // each is the parent of the next
}

// A Link is a segment with a place in a chain. Its methods belong to one goroutine.
type Link struct {
	Segment *store.Segment
	// Header is the segment's bytes before its body, and Head is the head that the segment makes.
	Header []byte
	Head   store.Head

	chain *Chain
	place *place
	// before is the parent's place, or nil if the parent is the base.
	before *place
}

// A place is what a chain remembers of a link. It has none of the segment's bytes.
type place struct {
	parent, head store.Head
	time         time.Time
	footprint
	// passed is closed when the next link may have its turn, and ended when the link's caller is done with it.
	passed, ended chan struct{}
	// broken belongs to the chain's lock. It says that the link has ended with no commit.
	broken bool
}

// A footprint is what a segment may change, as far as invariant 2 asks.
type footprint struct {
	lists map[store.Subject]bool
	files bool
	// alone says that the segment has a notice or an expiry, or both decides and files. Such a segment is rare.
	alone bool
}

func footprintOf(f *store.Finish) footprint {
	p := footprint{lists: make(map[store.Subject]bool, len(f.Outcomes)), files: len(f.Filed) > 0}
	p.alone = len(f.Notices) > 0 || f.Expiry != store.Position{} || p.files && len(f.Outcomes) > 0
	for _, o := range f.Outcomes {
		p.lists[o.Subject()] = true
	}
	return p
}

// mayPrecede reports whether the next segment can be made from the statuses before this one. Its time is by the smaller of the two.
func (p footprint) mayPrecede(next footprint) bool {
	if p.alone || next.alone || p.files && next.files { // a filing may give another job a new number
		return false
	}
	few, many := p.lists, next.lists
	if len(few) > len(many) {
		few, many = many, few
	}
	for subject := range few {
		if many[subject] {
			return false
		}
	}
	return true
}

// A draft is a segment that has no place yet. segment and refusal are what Finish.Decide has made of the last base.
type draft struct {
	footprint
	body    store.Digest
	segment *store.Segment
	refusal error
}

// Add gives f's segment a place, and returns nil if the segment would decide nothing. body is the hash of f's body. Add calls read once,
// and again after each wait for an earlier link. The caller must End the link.
func (c *Chain) Add(ctx context.Context, f *store.Finish, body store.Digest, read func() (Base, error)) (*Link, error) {
	d := draft{footprint: footprintOf(f), body: body}
	for {
		committed := c.lastCommitted()
		base, err := read()
		if err != nil {
			return nil, err
		}
		if base.Head.Number < committed.Number {
			c.forget()
		}
		d.segment, d.refusal = f.Decide(base.Statuses, d.segment)
		link, obstacle, err := c.extend(base, d)
		if obstacle == nil {
			return link, err
		}
		select {
		case <-obstacle.ended:
		case <-ctx.Done():
			return nil, store.Unavailable(context.Cause(ctx))
		}
	}
}

// lastCommitted returns the head of the last link that has ended, or the zero Head.
func (c *Chain) lastCommitted() store.Head {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range slices.Backward(c.places) {
		if p.hasEnded() {
			return p.head
		}
	}
	return store.Head{}
}

// forget is for a log that has gone back, as by a restore. The chain would otherwise go on from segments that are gone.
func (c *Chain) forget() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.places = nil
}

// extend adds a link, or else returns the place that must end first.
func (c *Chain) extend(base Base, d draft) (_ *Link, obstacle *place, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	between, known := c.after(base.Head)
	open := slices.DeleteFunc(slices.Clone(c.places), (*place).hasEnded)
	switch {
	case len(c.places) > 0 && base.Head.Number < c.places[0].parent.Number: // the hashing has outlasted the chain's memory
		return nil, c.places[0], nil
	case !known && len(open) > 0: // another process has committed a segment, so the open links are about to be refused
		return nil, open[0], nil
	case !known:
		c.places = nil
	case len(open) >= MaxOpen:
		return nil, open[0], nil
	}
	link, parent, notBefore := &Link{chain: c}, base.Head, base.Time
	for _, p := range between {
		if !p.mayPrecede(d.footprint) {
			return nil, p, nil
		}
		link.before, parent, notBefore = p, p.head, p.time
	}
	if d.segment == nil {
		return nil, nil, d.refusal
	}
	segment, err := d.segment.Placed(parent, notBefore)
	if err != nil {
		return nil, nil, err
	}
	link.Segment = segment
	link.Header, link.Head = segment.Header(d.body)
	link.place = &place{
		parent: parent, head: link.Head, time: segment.Time, footprint: d.footprint, passed: make(chan struct{}), ended: make(chan struct{}),
	}
	for c.places = append(c.places, link.place); len(c.places) > 2*MaxOpen && c.places[0].hasEnded(); {
		c.places = slices.Delete(c.places, 0, 1)
	}
	return link, nil, nil
}

// after returns the places that follow a head, and whether the chain passes through that head. It needs c.mu.
func (c *Chain) after(head store.Head) (_ []*place, known bool) {
	if i := slices.IndexFunc(c.places, func(p *place) bool { return p.parent == head }); i >= 0 {
		return c.places[i:], true
	}
	return nil, len(c.places) > 0 && c.places[len(c.places)-1].head == head
}

func (p *place) hasEnded() bool { return isClosed(p.ended) }

func isClosed(c chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// AwaitTurn returns once the parent's link has passed the turn on. It returns ErrBroken if that link has ended with no commit.
func (l *Link) AwaitTurn(ctx context.Context) error {
	if l.before != nil {
		select {
		case <-l.before.passed:
		case <-ctx.Done():
			return store.Unavailable(context.Cause(ctx))
		}
	}
	l.chain.mu.Lock()
	defer l.chain.mu.Unlock()
	if l.before != nil && l.before.broken {
		return ErrBroken
	}
	return nil
}

// AwaitParent returns once the parent's link has ended, or ctx has.
func (l *Link) AwaitParent(ctx context.Context) {
	if l.before != nil {
		select {
		case <-l.before.ended:
		case <-ctx.Done():
		}
	}
}

// PassTurn says that the storage would now deal with the next link after this one.
func (l *Link) PassTurn() {
	if !isClosed(l.place.passed) {
		close(l.place.passed)
	}
}

// End must be called once. A link that is not known to be committed leaves the chain, and takes the later links with it. If the storage
// commits it after all, the next base shows that.
func (l *Link) End(committed bool) {
	c := l.chain
	c.mu.Lock()
	defer c.mu.Unlock()
	l.place.broken = !committed
	if i := slices.Index(c.places, l.place); i >= 0 && !committed {
		c.places = slices.Delete(c.places, i, len(c.places))
	}
	l.PassTurn()
	close(l.place.ended)
}
