// Package parallel spreads a loop over the processor's cores.
//
// It promises that how a loop is cut into pieces does not depend on the number of cores. It imports
// nothing of the project.
package parallel

import (
	"fmt"
	"path"
	"runtime"
	"strings"
	"sync/atomic"
)

// For calls body(i) for every i below n, in any order, and returns when all
// calls have. If one panics, no more are started, and For panics in its caller's
// goroutine once those under way have ended.
func For(n int, body func(i int)) {
	l := &loop{n: int64(n), body: body}
	if helpers := min(n, Cores()) - 1; helpers > 0 {
		crew.share(l, helpers)
	} else {
		l.finish()
	}
	if p := l.failure.Load(); p != nil {
		panic(*p)
	}
}

// A loop is one call of For.
type loop struct {
	n       int64
	body    func(i int)
	next    atomic.Int64
	failure atomic.Pointer[any]
}

// step makes one call of the body, and reports whether there was one left to make.
func (l *loop) step() (made bool) {
	defer func() {
		if p := recover(); p != nil {
			l.next.Store(l.n)
			l.failure.CompareAndSwap(nil, new(located(p)))
		}
	}()
	i := l.next.Add(1) - 1
	if i < l.n {
		l.body(int(i))
	}
	return i < l.n
}

func (l *loop) finish() {
	for l.step() {
	}
}

// A fault is a runtime error and its place, which the stack of For's caller no longer shows.
type fault struct {
	error
	place string
}

func (f fault) Error() string { return f.error.Error() + ", at " + f.place }
func (fault) RuntimeError()   {}

// located adds its place to a runtime error that is being recovered. Other panics are left for their callers to know.
func located(p any) any {
	err, ok := p.(runtime.Error)
	if _, done := p.(fault); !ok || done {
		return p
	}
	callers := make([]uintptr, 16)
	frames := runtime.CallersFrames(callers[:runtime.Callers(3, callers)])
	for {
		if frame, more := frames.Next(); !more || !strings.HasPrefix(frame.Function, "runtime.") {
			return fault{err, fmt.Sprint(path.Base(frame.File), ":", frame.Line)}
		}
	}
}

// Ranges cuts [0, n) at the multiples of grain and calls body on each piece.
// The pieces don't depend on the number of cores.
func Ranges(n, grain int, body func(lo, hi int)) {
	For((n+grain-1)/grain, func(i int) { body(i*grain, min(n, (i+1)*grain)) })
}
