package builtin

import (
	"context"
)

// RollCall says whether its caller is a witness, as package lease defines that.
var RollCall = call[bool, Roll]("roll", 0, 0)

// A Roll says who has shown a store a mark since it started, and found that it had reached that.
type Roll struct {
	Present []string
	// Witnessed says that one of them was a witness.
	Witnessed bool
}

// CallRoll unites those of the stores that answer. It makes one attempt.
func (c *Client) CallRoll(ctx context.Context, witness bool) (all Roll) {
	ctx, cancel := context.WithTimeout(ctx, bulky)
	defer cancel()
	stores := c.credentials.Stores()
	rolls := make(chan Roll, len(stores))
	for _, peer := range stores {
		go func() {
			roll, _ := value(RollCall.Call(ctx, c.fence, peer, &witness)) // a store that does not answer adds nothing
			rolls <- roll
		}()
	}
	for i := 0; i < len(stores) && (witness || !all.Witnessed); i++ {
		roll := <-rolls
		all.Present, all.Witnessed = append(all.Present, roll.Present...), all.Witnessed || roll.Witnessed
	}
	return all
}
