package parallel

// Suppose that a small proof, for which a caller waits, starts beside a large one. The small proof's loops last a tenth of a
// millisecond, and one call of the large proof's bodies lasts many times as long. So no helper comes in time, and the small proof
// runs on one core. It needs cores that stay free between its loops. A Limit keeps the large proof's helpers off them.

import (
	"context"
	"runtime/pprof"
	"strconv"
	"sync"
	"sync/atomic"
	"unsafe"
)

// A Limit bounds the helpers of some work. It never holds back a loop's own caller, so the work goes on, and no lock that the
// work holds can be kept from others. The zero value allows no helper.
type Limit struct {
	// Patient says that nobody is in a hurry for the work. It must not change once Do has been called.
	Patient bool

	helpers atomic.Int32
	lifts   atomic.Int32 // see Once
}

// Set lets the work's loops have helpers while at most so many are busy under all the limits of the process together.
// A helper that is one too many leaves once its call of a body has returned.
func (l *Limit) Set(helpers int) {
	if before := l.helpers.Swap(int32(helpers)); int(before) < helpers {
		crew.recruit()
	}
}

// Do calls f. The limit binds every loop of f, and of the goroutines that f starts, until f returns.
func (l *Limit) Do(f func()) {
	pprof.Do(context.Background(), pprof.Labels("hurried", strconv.FormatBool(l == hurry)), func(context.Context) {
		own := labels()
		limits.Store(own, l)
		defer limits.Delete(own)
		f()
	})
}

// Patient reports whether its caller works under a Limit that is Patient.
func Patient() bool {
	limit, _ := limitOf(labels())
	return limit != nil && limit.Patient
}

// Loops are started deep within the proof system, which has no context to pass. A goroutine's profiler labels are the one value
// that Go keeps for each goroutine and hands on to those that it starts. So limits finds a *Limit by the labels' address.
var limits sync.Map

// limitOf returns the limit of the goroutines that have some labels, or nil, and whether they are in a hurry.
func limitOf(labels unsafe.Pointer) (_ *Limit, hurried bool) {
	found, _ := limits.Load(labels)
	if limit, _ := found.(*Limit); limit != hurry {
		return limit, false
	}
	return nil, true
}

// The runtime keeps these two functions for other packages to use: see go.dev/issue/67401.

//go:linkname labels runtime/pprof.runtime_getProfLabel
func labels() unsafe.Pointer

//go:linkname setLabels runtime/pprof.runtime_setProfLabel
func setLabels(unsafe.Pointer)
