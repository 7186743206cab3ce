package client

// A gateway may say that the operator has given up an outcome. If a client with the log's key took its word, any accepted request could be
// denied in that way. So the log must have the notice of a loss that is later than the acceptance. Every audit reports such a notice.

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/sliceproof/sliceproof/receipt/logproof"
)

var errSaidLost = fmt.Errorf("%w: it says that its operator has recorded that in the log, which an audit can check; send the claim again under another ID", ErrLost)

func saysLost(err error) bool {
	refusal, ok := errors.AsType[*Error](err)
	return ok && refusal.lost
}

// weighLoss returns err, unless that is an ErrLost which the log does not bear out. accepted is zero if it is not known.
func (c *Client) weighLoss(ctx context.Context, accepted time.Time, err error) error {
	if c.log == nil || !errors.Is(err, ErrLost) {
		return err
	}
	isLater := func(notice *logproof.Proved) bool { return notice != nil && accepted.Sub(notice.Logged().Time) <= skew }
	if isLater(c.log.loss.Load()) {
		return err
	}
	var notice *logproof.Proved
	_, unshown := c.call(ctx, call{method: http.MethodGet, path: "/v1/loss", owed: true, check: func(a *answer) (err error) {
		if notice, err = c.log.key.Open(a.body); err != nil || !notice.IsLoss() || !isLater(notice) {
			return errUnloggedLoss
		}
		return nil
	}})
	if _, refused := errors.AsType[*Error](unshown); refused && !errors.Is(unshown, errToken) && !errors.Is(unshown, ErrUnreachable) {
		return errUnloggedLoss
	} else if unshown == nil {
		unshown = c.accept(ctx, notice, growth{})
	}
	if unshown != nil {
		return unshown
	}
	c.log.loss.Store(notice)
	return err
}

var errUnloggedLoss = fmt.Errorf("%w: the network says that it has lost the outcome, and its log shows no such loss", ErrUnverified)
