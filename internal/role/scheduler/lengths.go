package scheduler

// This file is how the classes of length look to the planner: each is a version of its own, named by service.QueueOf.

import (
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/role/sealerapi"
	"github.com/sliceproof/sliceproof/receipt"
)

// A lengthClass is one of a version's classes of length, or all of a version that has none.
type lengthClass struct {
	commitment shape.Digest
	// length is the manifest's, and shortened is the same but 0 for the longest.
	length, shortened int
	shape             *shape.Model
	costs             capacity.Costs // as they were on record
	saved             time.Time      // belongs to the term's lock
}

// costsName names the class's costs among the version's cached values.
func (c *lengthClass) costsName() string {
	if c.shortened == 0 {
		return costsName
	}
	return costsName + "-" + strconv.Itoa(c.shortened)
}

// readLengths returns the classes of a version whose manifest has been read, the longest first. It reads the costs of all but the longest.
func (l *library) readLengths(v *version) (classes []*lengthClass, err error) {
	defer func() { // Earlier releases stored an uploader's plans unchecked. A false one must fail only its own version.
		if fault := recover(); fault != nil {
			err = fmt.Errorf("its plans are false: %v", fault)
		}
	}()
	card := v.manifest.Card()
	var reading sync.WaitGroup // since a new term waits for these, and each is a round trip between regions
	defer reading.Wait()
	for _, length := range slices.Backward(v.manifest.Lengths()) {
		c := &lengthClass{commitment: v.commitment, length: length, shortened: card.Shortened(receipt.WidthAt(card.Inputs, length))}
		c.shape = shapeOf(v.manifest.At(length), sealerapi.MaxCommitted)
		c.shape.Resident = v.manifest.Resident()
		if len(classes) > 0 {
			reading.Go(func() { l.measurements.load(v.commitment, c.costsName(), &c.costs) })
		}
		classes = append(classes, c)
	}
	return classes, nil
}

// queue names the queue of a class of length. Until the version has been described that is the longest's, which can prove any request.
func (v *version) queue(length int) shape.Digest {
	if v.isDescribed() && length != v.lengths[0].length {
		return service.QueueOf(v.commitment, length)
	}
	return v.commitment
}

// queueOf is queue for the least class that holds some codes.
func (v *version) queueOf(codes []byte) shape.Digest {
	if !v.isDescribed() {
		return v.commitment
	}
	return v.queue(v.manifest.Card().LengthOf(len(codes)))
}

func (v *version) isDescribed() bool {
	select {
	case <-v.described:
		return v.err == nil
	default:
		return false
	}
}
