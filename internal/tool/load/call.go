package load

import (
	"context"
	"crypto/rand"
	"errors"
	mathrand "math/rand/v2"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/receipt"
)

// A call is a lone request, or the lines of a job.
type call struct {
	*run
	id      string
	tenant  *client.Client
	model   *Model
	records []record
	stages  []atomic.Uint32

	// Only the codes are held through the wait: they are an eighth of a request.
	card   *receipt.Card
	claims []receipt.Claim
	next   int // the first record that has not ended
}

var classes = [...]string{standard: "standard", bulk: "bulk"} // the others are the defaults

func (r *run) call(ctx context.Context, id string, records []record, stages []atomic.Uint32) {
	first := records[0]
	c := &call{run: r, id: id, tenant: r.Tenants[first.tenant], model: first.model, records: records, stages: stages}
	// Only a fault makes a result take twice the deadline, and a run does not wait for that to end.
	ctx, cancel := context.WithTimeout(ctx, 2*first.way.allowed(r.Deadline)+time.Minute)
	defer cancel()
	send := c.sendAlone
	if first.way >= inFile {
		send = c.sendJob
	}
	for err := send(ctx, classes[first.way]); c.next < len(records); {
		c.end(nil, err)
	}
}

// allowed is the time after which a request is late.
func (w way) allowed(deadline time.Duration) time.Duration {
	if w == bulk {
		return 24 * time.Hour
	}
	return deadline
}

func (c *call) sendAlone(ctx context.Context, class string) error {
	request := c.fresh(c.id)
	request.ServiceClass = class
	if rec := &c.records[0]; c.Collector != nil && rec.way == live && mathrand.IntN(c.traceEvery) == 0 {
		ctx, rec.trace = c.Collector.follow(ctx)
	}
	c.reach(submitted)
	submission, err := c.tenant.TrySubmit(ctx, request)
	if err != nil {
		return err
	}
	if err := c.accepted(ctx, submission.Model, request); err != nil {
		return err
	}
	c.end(c.tenant.Wait(ctx, submission))
	return nil
}

func (c *call) sendJob(ctx context.Context, class string) error {
	job := client.Job{ID: c.id, Model: c.model.Name, ServiceClass: class}
	for i := range c.records {
		job.Requests = append(job.Requests, c.fresh(strconv.Itoa(i)))
	}
	c.reach(submitted)
	submission, err := c.tenant.TrySubmitJob(ctx, job)
	if err != nil {
		return err
	}
	if err := c.accepted(ctx, submission.Model, job.Requests...); err != nil {
		return err
	}
	for outcomes, err := range c.tenant.Outcomes(ctx, submission) {
		if err != nil {
			return err
		}
		for _, o := range outcomes {
			c.end(o.Result, o.Err)
		}
	}
	return nil
}

func (c *call) fresh(id string) *receipt.Request {
	request := &receipt.Request{ID: id, Model: c.model.Name, Inputs: freshInputs(c.model.inputs()), Salt: make([]byte, 16)}
	rand.Read(request.Salt)
	return request
}

func (c *call) reach(stage uint32) {
	for i := range c.stages {
		c.stages[i].Store(stage)
	}
}

func (c *call) accepted(ctx context.Context, version receipt.Digest, requests ...*receipt.Request) (err error) {
	c.reach(accepted)
	if c.card, err = c.tenant.Card(ctx, version); err != nil {
		return err
	}
	c.claims = make([]receipt.Claim, len(requests))
	for i, request := range requests {
		if c.claims[i], err = c.card.Quantize(request); err != nil {
			return err
		}
		c.records[i].length = lengthOf(c.card.Inputs, request.Inputs)
	}
	return nil
}

// end gives the next record its fate.
func (c *call) end(result *client.Result, err error) {
	i, rec := c.next, &c.records[c.next]
	c.next++
	defer c.ended.Add(1)
	defer c.stages[i].Store(over)
	rec.latency, rec.err = time.Since(c.start)-rec.arrival, err
	switch {
	case err == nil:
		rec.version, rec.class = result.Model, result.Length
		c.stages[i].Store(answered)
		c.scores <- score{c.card, c.claims[i], result, rec}
	case errors.Is(err, client.ErrBusy) || errors.Is(err, client.ErrTryLater):
		rec.fate = refused
	case errors.Is(err, client.ErrFailed):
		rec.fate = failed
	case errors.Is(err, client.ErrUnverified):
		rec.fate = wrong
	default:
		rec.fate = lost
	}
}
