package clients

import (
	"slices"

	"github.com/sliceproof/sliceproof/test/checker/history"
)

// A Landmark is values that any store must keep in some form, and that would do harm if they changed.
type Landmark struct {
	What   string
	Values [][]byte
}

// Landmarks lists what is worth damaging now.
func (c *Clients) Landmarks() []Landmark {
	ids := Landmark{What: "the latest IDs"}
	for _, id := range c.ledger.latest() {
		ids.Values = append(ids.Values, []byte(id))
	}
	versions := Landmark{What: "the versions"}
	for _, v := range c.setup.Versions[:c.model.Versions] {
		versions.Values = append(versions.Values, slices.Clone(v.Commitment[:]), []byte(v.Commitment.String()))
	}
	guests, inputs := Landmark{What: "the latest guests"}, Landmark{What: "the latest claims' codes"}
	c.Edit(func(h *history.History) {
		for _, token := range h.Tokens[max(0, len(h.Tokens)-4):] {
			guests.Values = append(guests.Values, []byte(token.Tenant))
		}
		inputs.Values = h.Codes(history.ModelName)
	})
	// The last bit turns the second of the tenants into the first.
	tenant := Landmark{"a tenant's name", [][]byte{[]byte(c.tenants[1])}}
	return []Landmark{ids, versions, guests, inputs, tenant, {"the model's name", [][]byte{[]byte(history.ModelName)}}}
}
