package results

import (
	"hash/maphash"
	"slices"
	"sync/atomic"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// A subject is the hash of what a wait may be for: a request's or a job's key as the stores have it, or a key with only a tenant.
// Two that collide cost a needless reading.
type subject uint32

func subjectOf(key store.Key) subject { return subject(maphash.Comparable(keySeed, key)) }

// An interest is what a search is for. The search passes over the segments that are known to have none of the subjects.
type interest struct {
	tenant   string
	subjects []subject
}

// anyOf returns the interest in all of a tenant's outcomes.
func anyOf(tenant string) interest {
	return interest{tenant, []subject{subjectOf(store.Key{Tenant: tenant})}}
}

// interestIn returns the interest in some of a tenant's requests or jobs.
func (r *Reader) interestIn(tenant string, ids []string) interest {
	var keys []store.Key
	if r.StoredKeys != nil {
		keys = r.StoredKeys(tenant, ids)
	}
	if keys == nil {
		return anyOf(tenant)
	}
	subjects := make([]subject, len(keys))
	for i, key := range keys {
		subjects[i] = subjectOf(key)
	}
	return interest{tenant, subjects}
}

// An announcement is what a gateway keeps of a store.Announcement.
type announcement struct {
	heading  store.Heading
	bytes    int
	subjects []subject // in order
	// quick says that the segment has no line of a job, and at most quickBytes.
	quick bool
}

func summarize(a store.Announcement) *announcement {
	var subjects []subject
	for _, key := range slices.Concat(a.Requests, a.Jobs) {
		subjects = append(subjects, subjectOf(key), subjectOf(store.Key{Tenant: key.Tenant}))
	}
	slices.Sort(subjects)
	return &announcement{a.Heading, a.Bytes, slices.Clone(slices.Compact(subjects)), len(a.Jobs) == 0 && a.Bytes <= quickBytes}
}

func (a *announcement) has(s subject) bool {
	_, found := slices.BinarySearch(a.subjects, s)
	return found
}

// announcements has those of the latest segments, in about 4 MiB. Only the follower adds to it.
type announcements struct {
	slots    [1 << 11]atomic.Pointer[announcement]
	numbers  []uint64 // of those in the slots, oldest first
	subjects int      // in all the slots
}

const maxSubjects = 3 << 18

func (as *announcements) slot(number uint64) *atomic.Pointer[announcement] {
	return &as.slots[number%uint64(len(as.slots))]
}

// add takes an announcement that is later than all the others.
func (as *announcements) add(a *announcement) {
	as.subjects += len(a.subjects)
	for len(as.numbers) > 0 && (as.subjects > maxSubjects || as.numbers[0]+uint64(len(as.slots)) <= a.heading.Number) {
		as.subjects -= len(as.slot(as.numbers[0]).Swap(nil).subjects)
		as.numbers = as.numbers[1:]
	}
	as.numbers = append(as.numbers, a.heading.Number)
	as.slot(a.heading.Number).Store(a)
}

// of returns nil if the segment was not announced, or too long ago.
func (as *announcements) of(number uint64) *announcement {
	if a := as.slot(number).Load(); a != nil && a.heading.Number == number {
		return a
	}
	return nil
}

// lacks reports whether a segment is known to have nothing of an interest.
func (r *Reader) lacks(number uint64, in interest) bool {
	if a := r.announced.of(number); a != nil {
		return !a.has(subjectOf(store.Key{Tenant: in.tenant})) || !slices.ContainsFunc(in.subjects, a.has)
	}
	return r.outlines.lacks(number, in.tenant)
}

// A segment does not say which lane made it, since auditors parse the log's format with programs of any age. What matters to a reader
// is that the segment is quickly read and verified, as an in-line stack's is.
const (
	// quickBytes holds a seal and about 2,000 results.
	quickBytes = 1 << 20
	// inLineAge is how far behind the head a segment is still read in line. A tenant who asks for older ones takes its turn.
	inLineAge = 128
)

// inLine returns the announcement of a segment that is read and verified in the in-line lane, or else nil.
func (r *Reader) inLine(number uint64) *announcement {
	if a := r.announced.of(number); a != nil && a.quick && number+inLineAge > r.head.Load() {
		return a
	}
	return nil
}
