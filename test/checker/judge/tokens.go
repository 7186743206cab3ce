package judge

import (
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/test/checker/history"
)

// Tokens counts the revocations, and the answers to the tokens' uses.
type Tokens struct{ Revoked, Untold, LetIn, TurnedAway int }

// checkTokens is promise 8: no gateway goes back on a change that it has been seen to act on.
func (t *trial) checkTokens() (f Tokens) {
	for _, token := range t.Tokens {
		f.Revoked, f.Untold = f.Revoked+count(token.Revoked.To > 0), f.Untold+count(len(token.Revoked.Untold) > 0)
		byGateway := map[int][]history.Use{}
		for _, u := range token.Uses {
			f.LetIn, f.TurnedAway = f.LetIn+count(u.Status == history.Known), f.TurnedAway+count(u.Status == history.Stranger)
			byGateway[u.Gateway] = append(byGateway[u.Gateway], u)
		}
		for gateway, uses := range byGateway {
			t.checkUses(token, gateway, uses)
		}
	}
	return f
}

func (t *trial) checkUses(token history.Token, gateway int, uses []history.Use) {
	// knew is the first time at which the gateway was seen to act on a change.
	knew := func(change history.Change, status int) time.Duration {
		at := never
		if change.To > 0 && !slices.Contains(change.Untold, gateway) {
			at = change.To
		}
		for _, u := range uses {
			if u.Status == status && change.From > 0 && u.From > change.From {
				at = min(at, u.To)
			}
		}
		return at
	}
	issued, revoked := knew(token.Issued, history.Known), knew(token.Revoked, history.Stranger)
	for _, u := range uses {
		switch valid := token.Revoked.From == 0 || u.To < token.Revoked.From; {
		case u.Status == history.Known && u.From > revoked:
			t.broke(history.Revocation, nil, "%s gateway-%d let %s in, which it had known as revoked since %.3f s", spell(u.Span), gateway+1, token.Tenant, revoked.Seconds())
			return
		case u.Status == history.Stranger && u.From > issued && valid:
			t.broke(history.Revocation, nil, "%s gateway-%d turned %s away, whose token it had known since %.3f s", spell(u.Span), gateway+1, token.Tenant, issued.Seconds())
			return
		}
	}
}
