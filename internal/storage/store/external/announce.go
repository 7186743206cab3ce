package external

import (
	"cmp"
	"context"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
)

// headPause comes between two looks at the head.
const headPause = 50 * time.Millisecond

// announce completes the row that append has made of a segment. The row has the lone requests' keys already.
func (t *txn) announce(segment *store.Segment, header []byte) {
	heading, _ := store.ParseHeading(header) // which this process has just encoded
	const bytesPerOutcome = 64
	a := store.Announcement{Heading: heading, Bytes: len(segment.Payload) + bytesPerOutcome*len(segment.Outcomes), Jobs: store.JobKeys(segment.Outcomes)}
	for _, section := range segment.Sections {
		a.Bytes += len(section)
	}
	t.Queue(`UPDATE recent_segments SET announcement = $2 WHERE segment = $1`, segment.Number, codec.Marshal(a))
}

// WaitHead saves the hint's round trip for as long as the log grows faster than it is asked.
func (s *outcomes) WaitHead(ctx context.Context, after uint64) (store.News, error) {
	for first := true; ; first = false {
		if first && s.growing.Load() || !s.seemsAt(ctx, after) {
			news, err := s.news(ctx, after)
			if s.growing.Store(first && err == nil && news.Head != after); err != nil || news.Head != after {
				return news, err
			}
		}
		if !process.Sleep(ctx, s.hurry.Shorten(headPause)) {
			return store.News{}, store.Unavailable(context.Cause(ctx))
		}
	}
}

// seemsAt looks at the head without a commit. That is cheap, and good only as a hint.
func (s *outcomes) seemsAt(ctx context.Context, number uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, firstPatience)
	defer cancel()
	var now state
	err := s.db.Pool.QueryRow(ctx, `SELECT record FROM sliceproof.state`).Scan(&now)
	return err == nil && now.Head.Number == number
}

// news is Head, and reads the announcements in the same transaction.
func (s *outcomes) news(ctx context.Context, after uint64) (store.News, error) {
	var head store.Head
	var announcements []store.Announcement
	err := s.look(ctx, func(t *txn) { head = t.Head }, func(b batch) {
		announcements = nil
		var keys, rest []byte
		each(b, `SELECT keys, announcement FROM (
				SELECT * FROM recent_segments WHERE segment > $1 AND announcement IS NOT NULL ORDER BY segment DESC LIMIT $2) AS last
			ORDER BY segment`, []any{after, store.MaxAnnounced}, []any{&keys, &rest}, func() error {
			var a store.Announcement
			err := cmp.Or(codec.Unmarshal(rest, &a), codec.Unmarshal(keys, &a.Requests))
			announcements = append(announcements, a)
			return err
		})
	})
	if err == nil {
		err = s.ensureMarker(ctx, head)
	}
	if err != nil {
		return store.News{}, err
	}
	return store.News{Head: head.Number, Announcements: announcements}, nil
}

// readAnnounced returns nil unless the segment's heading was announced, and its body is sound. That takes one call to the bucket, and not
// three: a head is announced only once it is marked, and a segment is committed only once its parent is.
func (s *outcomes) readAnnounced(ctx context.Context, number uint64) []byte {
	h, announced := store.AnnouncedHeading(ctx, number)
	if !announced || s.seen.knowledge().lacksDuring {
		return nil
	}
	body, err := s.bucket.Get(ctx, blobs.BodyName(h.Body))
	if err != nil || store.BodyHash(body) != h.Body {
		return nil
	}
	return append(h.Encode(), body...)
}
