package caller

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/base/turns"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/quota"
)

// A Body is what a caller sends, in whichever protocol.
type Body interface {
	// ReadBody charges it to BodyCharge, and then reads it. With no room, it is thrown away and the error is ErrCrowded.
	ReadBody(quota.Priority) ([]byte, error)
	DiscardBody()
}

// AwaitRoom waits, for limit.RoomTime at most, until the tenant has room for a call with a short body, and keeps the body's.
// A submission that has none can't even be told busy. Call it before Admit.
func (c *Caller) AwaitRoom(bodyBytes int64) {
	if bodyBytes <= 0 || bodyBytes > limit.ShortBody || c.takeRoom(bodyBytes) {
		return
	}
	ctx, cancel := context.WithTimeout(c.ctx, limit.RoomTime)
	defer cancel()
	c.resources.awaitingRoom.Do(ctx, c.Tenant, func() error {
		for !c.takeRoom(bodyBytes) && process.Sleep(ctx, 50*time.Millisecond) {
		}
		return nil
	})
}

func (c *Caller) takeRoom(bodyBytes int64) bool {
	return c.BodyCharge.Resize(limit.CallBytes+int(bodyBytes), quota.Submission) && c.BodyCharge.Resize(int(bodyBytes), quota.Submission)
}

// AwaitRoomForPut is AwaitRoom, unless another of the tenant's calls is waiting already. A PUT can be told busy without its body,
// so it then goes on Unpaid, which takes no more memory than the wait would, and no longer.
func (c *Caller) AwaitRoomForPut(bodyBytes int64) {
	if bodyBytes <= 0 || bodyBytes > limit.ShortBody || !c.resources.awaitingRoom.Held(c.Tenant) {
		c.AwaitRoom(bodyBytes)
	} else if !c.takeRoom(bodyBytes) {
		c.goUnpaid()
	}
}

func (c *Caller) goUnpaid() { c.ctx, c.endUnpaid = context.WithTimeout(c.ctx, limit.RoomTime) }

// Unpaid reports whether the call is charged to nobody but its connection, and so can only be refused.
func (c *Caller) Unpaid() bool { return c.endUnpaid != nil }

// CountPut counts the call among the PUTs that the gateway is working on, until done is called. If the tenant has too
// many, the body is thrown away and the error is ErrCrowded.
func (c *Caller) CountPut() (done func(), _ error) {
	if c.Unpaid() || !c.put.Grow(1, c.putPriority()) {
		c.body.DiscardBody()
		return nil, ErrCrowded
	}
	return c.put.Release, nil
}

func (c *Caller) putPriority() quota.Priority {
	switch {
	case c.live:
		return quota.Brief
	case c.resources.Starved():
		return quota.Shed
	}
	return quota.Submission
}

// CountJob is CountPut for a job's upload, which counts only while the gateway is starved. Without room a new job is to be refused.
func (c *Caller) CountJob() (done func(), hasRoom bool) {
	return c.put.Release, !c.resources.Starved() || c.put.Grow(limit.PutsPerJob, quota.Shed)
}

// Inflate calls inflate once the tenant has no other body being inflated, whose length says nothing of what it costs.
func (c *Caller) Inflate(inflate func() error) error {
	return c.resources.inflating.Do(c.ctx, c.Tenant, inflate)
}

// ParseList calls parse once the tenant has no other list of IDs being parsed. It does not queue
// behind the tenant's submissions, or their overload would hold up the results of those that were accepted.
func (c *Caller) ParseList(parse func() error) error {
	return c.resources.lists.Do(c.ctx, c.Tenant, parse)
}

// Parsing pays for the parsing of what a tenant can't be charged for beforehand.
func (c *Caller) Parsing() *semaphore.Weighted { return c.resources.ParseBytes }

// ReadSubmission reads the body, which must then go through Parse.
func (c *Caller) ReadSubmission() ([]byte, error) { return c.body.ReadBody(quota.Submission) }

// Parse parses a body once the tenant has no other being parsed. A kilobyte of gzip can take
// a core a quarter of a second, and become megabytes of values. Meanwhile the tenant is charged for the most that
// it could become, and parse should resize BodyCharge to what it did become.
func (c *Caller) Parse(body []byte, parse func(body []byte) error) error {
	release, err := c.awaitParser()
	if err != nil {
		return err
	}
	defer release()
	size := len(body) * limit.ParsedPerByte
	if !c.BodyCharge.Resize(size, quota.Submission) {
		if err := c.resources.ParseBytes.Acquire(c.ctx, int64(size)); err != nil {
			return err
		}
		defer c.resources.ParseBytes.Release(int64(size))
	}
	if err := c.CheckToken(); err != nil {
		return err
	}
	return parse(body)
}

// awaitParser lets a live call go before its tenant's others, as in-line work does. Admission has yet to say whether it is in line.
func (c *Caller) awaitParser() (release func(), _ error) {
	parser, known := c.resources.parsers.Load(c.Tenant)
	if !known {
		parser, _ = c.resources.parsers.LoadOrStore(c.Tenant, turns.NewTokens(1, 0))
	}
	lane := service.Ordinary
	if c.live {
		lane = service.InLine
	}
	return parser.(*turns.Tokens).Take(service.WithLane(c.ctx, lane), 1)
}
