package queue

import (
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
)

func TestAWaitingJobHoldsTheTimeAfterAnotherRequestHasExpired(t *testing.T) {
	table := NewTable()
	table.SetJob(Job{Key: Key{ID: "unloaded"}, Class: service.Standard, Expires: time.Hour, Unloaded: 1})
	table.Add(time.Time{}, Request{Key: Key{ID: "lone"}, Expires: time.Second}, 0)
	if expired, _ := table.Expire(time.Second); len(expired) != 1 {
		t.Fatal(expired, "expired")
	}
	if !table.Age(0, time.Hour, func(*Queue, *Group) bool { return true }) {
		t.Error("the job's time runs while it waits")
	}
}
