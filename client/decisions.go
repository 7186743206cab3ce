package client

// One answer to a poll brings all that its results need: the receipts' own parts, the seal unless a sibling answer has it, the inclusion
// files, and the hashes that tie their checkpoints to the client's. None of it is believed. A result for which any of it is missing or false
// makes its own calls.

import (
	"bytes"
	"context"
	"encoding/json/v2"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// decisions are a gateway's answer to a poll.
type decisions struct {
	api.Decisions
	// segments has for each outcome the latest inclusion file up to that outcome, or nil if that file is not sound.
	segments []*logproof.Proved
	growth   growth
}

// news is what a poll tells one of its members. If it is empty, the member must ask in another way.
type news struct {
	decision *api.Decision
	segment  *logproof.Proved // some inclusion file of the decision's segment, if the answer had a sound one
	growth   growth
	err      error
}

// members are those that wait in one poll, by ID. Each is told once.
type members map[string]chan news

// tell passes on an answer's news, and reports whether it had any.
func (m members) tell(reply decisions) bool {
	before := len(m)
	tell := func(id string, n news) {
		if told := m[id]; told != nil {
			told <- n
			delete(m, id)
		}
	}
	for i := range reply.Outcomes {
		tell(reply.Outcomes[i].ID, news{decision: &reply.Outcomes[i], segment: reply.segments[i], growth: reply.growth})
	}
	for _, id := range reply.Withheld {
		tell(id, news{})
	}
	return len(m) < before
}

// dismiss ends the wait of those that are left. err may be nil.
func (m members) dismiss(err error) {
	for _, told := range m {
		told <- news{err: err}
	}
}

func (c *Client) askTogether(ctx context.Context, wanted api.Wanted, turn int, until time.Time) (reply decisions, _ error) {
	known := c.log.edgeNow()
	wanted.Reader, wanted.LogSize = c.reader, uint64(known.size)
	body, err := json.Marshal(wanted)
	if err != nil {
		return reply, err
	}
	about := wanted.IDs[0]
	if service.LaneOf(ctx) == service.InLine {
		about = c.reader // so that they all go to one gateway, which sends each seal once
	}
	hold := time.Until(until).Truncate(time.Second) + time.Second
	asked, path := time.Now(), fmt.Sprintf("/v1/receipts?card=omit&inclusion=%t&wait=%.0f", c.log != nil, hold.Seconds())
	a, err := c.call(ctx, call{
		method: http.MethodPost, path: path, unheld: "/v1/receipts?card=omit&wait=0", about: about, body: body, extraTime: hold,
		turn: turn, until: until, optional: true, allSegments: true,
		arriving: c.seals.expect, hasNews: func(a *answer) bool { return bytes.Contains(a.body, []byte(`"id"`)) },
	})
	if err != nil {
		return reply, err
	}
	// A list of empty outcomes would take twenty times its size to decode.
	if bytes.Count(a.body, []byte(",")) > 16*len(wanted.IDs) {
		return reply, errors.New("the gateway's answer has more outcomes than were wanted")
	}
	if err := json.Unmarshal(a.body, &reply.Decisions); err != nil {
		return decisions{}, err
	}
	reply.segments, reply.growth = make([]*logproof.Proved, len(reply.Outcomes)), known.grownBy(reply.LogHashes)
	var segment *logproof.Proved
	for i, d := range reply.Outcomes {
		if len(d.Seal) > 0 {
			c.seals.receive(d.Seal)
		}
		if c.log != nil && d.Inclusion != "" {
			segment = c.log.openSegment(d)
		}
		reply.segments[i] = segment
	}
	// A gateway searches some hundreds of segments in one call, and answers at once if it has yet to reach the head.
	const longSearch = 100
	searching := reply.After >= wanted.After+longSearch
	if !searching && !slices.ContainsFunc(reply.Outcomes, func(d api.Decision) bool { return slices.Contains(wanted.IDs, d.ID) }) {
		process.Sleep(ctx, jitter(time.Second)-time.Since(asked)) // as in waitAlone
	}
	return reply, nil
}

// openSegment returns some inclusion file of a decision's segment, or nil. Hundreds of answers may bring files of one segment. Those
// differ only before their index, so the signature is checked once. Each result still has its own leaf checked against the file.
func (v *logView) openSegment(d api.Decision) *logproof.Proved {
	_, common, _ := strings.Cut(d.Inclusion, "\nindex ")
	proved, _ := v.segments.GetAtOnce(context.Background(), common, func(context.Context) (*logproof.Proved, int, error) {
		proved, err := v.key.Open([]byte(d.Inclusion))
		return proved, 2 * len(d.Inclusion), err
	})
	return proved
}
