package cluster

import (
	"slices"
	"strings"
)

// A Member is a node that the operator has laid out.
type Member struct {
	Name string `json:"name"`
	Addr string `json:"addr"`
	Zone string `json:"zone,omitempty"`
}

// Role goes by the name, as certificates do. So no list can pass a prover off as a scheduler.
func (m Member) Role() Role {
	role, _, _ := strings.Cut(m.Name, "-")
	if strings.Contains(m.Name, ".") { // a replica chooses how its name begins
		return Prover
	}
	return Role(role)
}

// A Roster is what a node knows of the others. A name is never used again, so rosters can be merged in any order.
type Roster struct {
	Members []Member
	Revoked map[string]bool // by name
}

// Roster is the one that a node starts with.
func (c *Config) Roster() Roster {
	listed := Roster{Members: slices.Clone(c.Members)}
	for _, p := range slices.Concat(c.Gateways, c.Stores, c.Schedulers) {
		listed.Members = append(listed.Members, Member{Name: p.Name, Addr: p.Addr})
	}
	return Roster{}.With(listed)
}

// With returns all that either roster knows. Of two members with one name it keeps the first.
func (r Roster) With(news Roster) Roster {
	all, seen := Roster{Revoked: map[string]bool{}}, map[string]bool{}
	for _, revoked := range []map[string]bool{r.Revoked, news.Revoked} {
		for name := range revoked {
			all.Revoked[name] = true
		}
	}
	for _, m := range slices.Concat(r.Members, news.Members) {
		if !seen[m.Name] && !all.Bars(m.Name, m.Role()) {
			all.Members, seen[m.Name] = append(all.Members, m), true
		}
	}
	return all
}

// Bars reports whether a node has been revoked. A store and the operator can't be, since nothing could undo that.
func (r Roster) Bars(name string, role Role) bool {
	return r.Revoked[name] && role != Store && role != Admin
}

// Peers returns the members that have a role, in a new slice.
func (r Roster) Peers(role Role) (peers []Peer) {
	for _, m := range r.Members {
		if m.Role() == role {
			peers = append(peers, Peer{Name: m.Name, Addr: m.Addr})
		}
	}
	return peers
}
