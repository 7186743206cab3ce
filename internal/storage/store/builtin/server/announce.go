package server

import (
	"context"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// announceTime is how long a head waits for its announcements, as when this store's archive is behind.
const announceTime = time.Second / 2

// news waits a while for the log to pass after.
func (s *server) news(ctx context.Context, after uint64) (news store.News, err error) {
	if news.Head, err = s.head(ctx, after+1); err != nil {
		return news, err
	}
	if after == 0 && news.Head > 1 { // a caller that has just begun has nobody waiting
		return news, nil
	}
	ctx, cancel := context.WithTimeout(ctx, announceTime)
	defer cancel()
	// The newest come first, since they are in memory, and the time may not do for all.
	for number := news.Head; number > after && news.Head-number < store.MaxAnnounced && ctx.Err() == nil; number-- {
		d, err := s.syncer.Announced(ctx, number)
		if err != nil {
			continue // whoever reads the segment meets that error
		}
		a := store.Announcement{Heading: d.Heading, Bytes: d.Bytes, Requests: d.Keys}
		for _, lines := range d.Lines {
			a.Jobs = append(a.Jobs, lines.Job)
		}
		if d.Bytes > 0 { // or else only a stub is left, which may lack the jobs
			news.Announcements = append(news.Announcements, a)
		}
	}
	slices.Reverse(news.Announcements)
	return news, nil
}
