package storetest

import (
	"context"
	"reflect"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

func newSegmentsAreAnnounced(ctx context.Context, t *testing.T, connect Connect) {
	s, reader := connect(), connect()
	v := Activate(ctx, s, "v1")
	a, b, job := Request("a", v), Request("b", v), Upload(ctx, s, "night", v, 3)
	must(s.Accept(ctx, a, v))
	must(s.Accept(ctx, b, v))
	must(s.AcceptJob(ctx, job, v))
	must(s.Finish(ctx, Results("first", a)))
	must(s.Finish(service.WithLane(ctx, service.InLine), Results("second", a, b))) // which decides only b
	must(s.Finish(ctx, Lines(job, 1, 3)))

	var got []store.Announcement
	for head := uint64(1); head < 3; {
		news := must(reader.WaitHead(ctx, head))
		head, got = news.Head, append(got, news.Announcements...)
	}
	if len(got) != 2 || !slices.Equal(got[0].Requests, []store.Key{b.Header.Key}) || len(got[0].Jobs)+len(got[1].Requests) > 0 ||
		!slices.Equal(got[1].Jobs, []store.Key{job.Key}) {
		t.Fatalf("the announcements are %+v", got)
	}
	for _, a := range got {
		number := a.Heading.Number
		plain, announced := must(reader.Segment(ctx, number)), must(reader.Segment(store.Announced(ctx, a.Heading), number))
		if _, head := plain.Encode(); head != a.Heading.Head() || !reflect.DeepEqual(plain, announced) || a.Bytes < len(plain.Payload) {
			t.Errorf("segment %d is announced as %+v, and is %+v or %+v", number, a, plain, announced)
		}
	}
}
