package builtin

import (
	"context"
)

// RollCall says whether its caller is a rollback guard, as package lease defines that.
var RollCall = call[bool, Roll]("roll", 0, 0)

// A Roll lists the nodes that have shown a store their high-water marks since the store started, and found that the store had reached those marks.
type Roll struct {
	Present []string
	// Guarded says that one of those nodes was a rollback guard.
	Guarded bool `cbor:"Witnessed"`
}

// CallRoll unites the rolls of the stores that answer. It makes one attempt.
func (c *Client) CallRoll(ctx context.Context, isGuard bool) (all Roll) {
	ctx, cancel := context.WithTimeout(ctx, bulky)
	defer cancel()
	stores := c.credentials.Stores()
	rolls := make(chan Roll, len(stores))
	for _, peer := range stores {
		go func() {
			roll, _ := value(RollCall.Call(ctx, c.fence, peer, &isGuard)) // a store that does not answer adds nothing
			rolls <- roll
		}()
	}
	for i := 0; i < len(stores) && (isGuard || !all.Guarded); i++ {
		roll := <-rolls
		all.Present, all.Guarded = append(all.Present, roll.Present...), all.Guarded || roll.Guarded
	}
	return all
}
