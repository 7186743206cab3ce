package client

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
)

// A call is one question for the gateways, and says how their answers are to be judged.
type call struct {
	method, path, token string
	contentType         string
	tenant              string // if the gateway is to check that the token is this one's
	more                bool   // as in a Job
	allSegments         bool   // see api.HeaderSegments
	// lane is that of the call's context. A submission's is in line if the request is live, since admission has yet to decide.
	lane service.Lane
	// class is a submission's class of service. It is empty for a live one.
	class string
	body  []byte
	// file, unless it is nil, is sent as if the body had it at the offset fileAt.
	file   *io.SectionReader
	fileAt int
	// about, or else the path, chooses the gateway to ask first. The calls about one request go to the one that has its segment.
	about string
	// extraTime is how much longer than usual a healthy gateway may take.
	extraTime time.Duration
	// overruns counts the attempts that ended with errOverrun.
	overruns int
	// until, if not zero, is when the caller would rather ask in another way than go round the gateways again.
	until time.Time
	// unheld is set if the gateway is asked to hold the call until it has news. It is the path that asks for an answer at once.
	unheld string
	// hasNews, if not nil, tells such news from the empty answer that a crowded gateway gives at once.
	hasNews func(*answer) bool
	// arriving, if not nil, is called when an answer begins, and done when that has ended.
	arriving func() (done func())
	// submission says that the call brings new work, which a gateway may be too busy for.
	submission bool
	// upload says that the body is long, and that the gateway may read it slowly. So it gets a connection of its own:
	// on a shared one it would fill the window that the others need.
	upload bool
	// sharing says that other bodies may be on the uplink. If no gateway answers and one has timed out, the call ends with errSlow.
	sharing bool
	// uploadWeight is what the submission holds of maxUploading.
	uploadWeight int64
	// unraced says that a race has cut one attempt short, and that no other attempt may be.
	unraced bool
	// turn counts the times that the same call has been answered with no news. Each turn begins at the next
	// gateway, so that none can hold an outcome back.
	turn int
	// first, unless zero, numbers the gateway at which the turns begin.
	first int
	// owed says that the call asks for something that the network owes. No refusal is final then, unless it is expected.
	owed     bool
	expected *Error
	// alarming says that the expected refusal accuses the operator, so it waits for the gateways that are down, as a false answer does.
	alarming bool
	// decided says that the request is known to have its outcome, so that "pending" is a refusal too.
	decided bool
	// few says that only a few such calls are ever in progress, so their answers need no budget.
	few bool
	// longest, unless zero, takes the place of maxAnswer.
	longest int64
	// optional says that the caller has another way to ask, and so need not wait for a proxy that bars this one.
	optional bool
	// nested says that the call is made to check another's answer. If some gateway gainsays that answer, the other call
	// can go to the next gateway, so this one waits only a few seconds for those that are down. One of them may be the liar.
	nested bool
	// stream, if not nil, reads the body of a 200 as it comes, and returns only the errors of reading it. It too gets a
	// connection of its own, or its unread lines would hold up the calls that it makes to check them.
	stream func(io.Reader) error
	// check, if not nil, is given each successful answer. If it returns ErrUnverified, another gateway is asked.
	check func(*answer) error
}

// A verdict is what one attempt at a call shows.
type verdict int

const (
	final    verdict = iota // it succeeded, or was refused as any gateway would refuse it
	adverse                 // it was refused in a way that ends a request or a job, unless another gateway has a better answer
	unproved                // its answer did not pass the check
	doubted                 // it was refused, but this gateway may be cut off or lying
	busy                    // there was no room for a submission
	failed
)

func (c call) judge(err error) verdict {
	refusal, ok := errors.AsType[*Error](err)
	switch {
	case err == nil:
		return final
	case ok && c.alarming && refusal.Is(c.expected):
		return unproved
	case ok && c.expected != nil && refusal.Is(c.expected):
		return adverse
	case !ok || refusal.Status >= 500 || refusal.Status == http.StatusRequestTimeout || refusal.Is(ErrBusy) && c.owed:
		return failed
	case refusal.Is(ErrBusy) && c.method != http.MethodGet && strings.HasPrefix(c.path, "/v1/admin/"): // another gateway may have made the change
		return doubted
	case refusal.Is(ErrBusy) || refusal.Is(ErrTryLater):
		return busy
	case c.owed || refusal.Status < 400 || refusal.Status == http.StatusUnauthorized || refusal.Is(ErrFailed) || refusal.byProxy:
		return doubted
	case c.submission:
		return adverse
	}
	return final
}
