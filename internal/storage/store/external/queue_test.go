package external

import (
	"testing"

	"github.com/sliceproof/sliceproof/internal/base/service"
)

// A capital is a job of the in-line lane.
func TestTheInLineLaneGoesFirstButNotTwiceRunning(t *testing.T) {
	var q queue
	var order []rune
	for _, name := range "abcXYZW" {
		ctx := t.Context()
		if name < 'a' {
			ctx = service.WithLane(ctx, service.InLine)
		}
		q.add(newJob(ctx, func(*txn) { order = append(order, name) }, make([]read, 1), true))
	}
	for jobs := q.take(); len(jobs) > 0; jobs = q.take() {
		jobs[0].f(nil)
	}
	if string(order) != "XaYbZcW" {
		t.Errorf("they went in the order %s", string(order))
	}
}
