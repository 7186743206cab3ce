package store

// Suppose that a caller waits for one request, and that the log's next segment has 8,000 lines of other tenants' jobs. A gateway that
// heard only of the new head would have to read that segment, and the caller would wait for the reading. So the stores announce
// each new segment with the names of what it decides.

import "context"

// MaxAnnounced bounds the Announcements of one News.
const MaxAnnounced = 256

// News is the log's head, and what the stores can say at once of the segments that led to it.
type News struct {
	Head uint64
	// Announcements are in the log's order. Any of the new segments may have none, as after a long absence or a repair.
	Announcements []Announcement
}

// An Announcement describes a committed segment.
type Announcement struct {
	Heading Heading
	// Bytes is about the segment's length.
	Bytes int
	// Requests are the keys of all the lone requests that the segment decides, and Jobs those of all the jobs of which it decides a line.
	Requests, Jobs []Key
}

type announcedKey struct{}

// Announced marks the read of a segment whose heading the same Store has announced. The Store then need not look for that heading.
func Announced(ctx context.Context, h Heading) context.Context {
	return context.WithValue(ctx, announcedKey{}, h)
}

// AnnouncedHeading returns the heading that Announced has given a context, if that heading has some number.
func AnnouncedHeading(ctx context.Context, number uint64) (Heading, bool) {
	h, ok := ctx.Value(announcedKey{}).(Heading)
	return h, ok && h.Number == number
}
