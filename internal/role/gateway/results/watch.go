package results

// Suppose that 100,000 calls are waiting, and that the log grows by 30 segments a second. If each segment woke each call, the gateway
// would do nothing else. So a wait enters its subjects in a table, and an announced segment wakes only the waits that it concerns.
//
//  1. The follower raises the Reader's head, then rings the watches of the new segments' subjects, and then raises told.
//  2. A wait begins to watch, and only then reads the head and searches up to it. So each later segment with its subject rings its watch.
//  3. A wait that has slept may therefore pass over all segments up to told, but for those that have rung it, and those that were not announced.

import (
	"math"
	"sync"
)

// watches is the table of the waits.
type watches struct {
	mu    sync.Mutex
	first map[subject]*watchLink
	// told is the head up to which the watches have been rung, and unannounced the last segment up to there for which they could not be.
	told, unannounced uint64
}

// A watch is one wait's entry in the table.
type watch struct {
	rung     chan struct{} // has room for one
	earliest uint64        // the first segment that has rung the watch since pass was last called, or math.MaxUint64
	links    []watchLink
}

// A watchLink is a place in the list of one subject's watches.
type watchLink struct {
	*watch
	subject    subject
	prev, next *watchLink
}

// WatchBytes is about the memory that a wait takes for each of its IDs.
const WatchBytes = 96

func (ws *watches) begin(subjects []subject) *watch {
	w := &watch{rung: make(chan struct{}, 1), earliest: math.MaxUint64, links: make([]watchLink, len(subjects))}
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ws.first == nil {
		ws.first = map[subject]*watchLink{}
	}
	for i, s := range subjects {
		link := &w.links[i]
		if *link = (watchLink{watch: w, subject: s, next: ws.first[s]}); link.next != nil {
			link.next.prev = link
		}
		ws.first[s] = link
	}
	return w
}

func (ws *watches) end(w *watch) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for i := range w.links {
		link := &w.links[i]
		if link.next != nil {
			link.next.prev = link.prev
		}
		switch {
		case link.prev != nil:
			link.prev.next = link.next
		case link.next != nil:
			ws.first[link.subject] = link.next
		default:
			delete(ws.first, link.subject)
		}
	}
}

// ring tells the watches of the segments up to a new head. It reports whether all of those were announced.
func (ws *watches) ring(head uint64, news []*announcement) (allAnnounced bool) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for _, a := range news {
		for _, s := range a.subjects {
			for link := ws.first[s]; link != nil; link = link.next {
				link.earliest = min(link.earliest, a.heading.Number)
				select {
				case link.rung <- struct{}{}:
				default:
				}
			}
		}
	}
	if allAnnounced = head-ws.told == uint64(len(news)); !allAnnounced {
		ws.unannounced = head
	}
	ws.told = head
	return allAnnounced
}

// pass returns the segment after which a wait must search next. The wait has searched up to after, which was the head when it last woke.
func (ws *watches) pass(w *watch, after uint64) uint64 {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if after >= ws.unannounced {
		after = max(after, min(ws.told, w.earliest-1))
	}
	w.earliest = math.MaxUint64
	return after
}
