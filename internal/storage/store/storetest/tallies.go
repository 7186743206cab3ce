package storetest

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

func outcomesAreTalliedByTenantAndDay(ctx context.Context, t *testing.T, connect Connect) {
	s := connect()
	v, midnight := Activate(ctx, s, "v1"), time.Date(2030, 5, 2, 0, 0, 0, 0, time.UTC)
	for i, segment := range []struct {
		at      time.Time
		tenants []string
	}{{midnight.Add(-1), []string{"a", "b"}}, {midnight, []string{"ab"}}, {midnight, []string{"b", "a", "a", "a"}}, {midnight, []string{"b", "a"}}} {
		f := store.Finish{Time: segment.at}
		for j, tenant := range segment.tenants {
			r := Request(fmt.Sprint(i, "-", j), v)
			r.Header.Key.Tenant = tenant
			must(s.Accept(ctx, r, v))
			f.Outcomes = append(f.Outcomes, store.Outcome{
				Header: r.Header, Class: service.Class(j / 3), Failure: []string{2: "late", 3: ""}[j], Cost: time.Duration(i*j) * time.Second,
			})
		}
		must(s.Finish(ctx, f))
		must(s.Finish(ctx, f))
	}
	s = connect()
	numbers := func(from store.Position, limit int) (numbers []uint64) {
		for _, p := range must(s.Positions(ctx, "a", from, limit)) {
			numbers = append(numbers, p.Segment)
		}
		return numbers
	}
	got := fmt.Sprint(numbers(store.Position{}, 2), numbers(store.PositionAt(midnight, 0), 9), numbers(store.PositionAt(midnight, 4), 9))
	if want := "[1 3] [3 4] [4]"; got != want {
		t.Errorf("the tenant's segments are %s, not %s", got, want)
	}
	day := store.DayOf(midnight)
	for query, want := range map[store.UsageQuery]string{
		{Tenant: "a", To: day + 9}:        "2030-05-01 a live 1 0 0s;2030-05-02 a live 2 1 9s;2030-05-02 a standard 1 0 6s;",
		{Tenant: "b", From: day, To: day}: "2030-05-02 b live 2 0 0s;",
		{From: day - 1, To: day - 1}:      "2030-05-01 a live 1 0 0s;2030-05-01 b live 1 0 0s;",
	} {
		got := ""
		for _, u := range must(s.Usage(ctx, query)) {
			got += fmt.Sprintf("%v %s %v %d %d %v;", u.Day, u.Tenant, u.Class, u.Done, u.Failed, u.Cost)
		}
		if got != want {
			t.Errorf("%+v: got %s, want %s", query, got, want)
		}
	}
}
