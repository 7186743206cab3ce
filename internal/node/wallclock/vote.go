package wallclock

import (
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
)

// No node has a name with a space.
const databaseName, bucketName = "the database", "the bucket"

// An electorate is those whose clocks count. The nodes of one host share a clock, and so a vote. Otherwise a host with a
// wrong clock would trust it after a power cut, until it had read the others.
type electorate struct {
	// storage is the stores, or the database.
	storage, gateways []cluster.Peer
	// umpires vote only in a tie, which a database leaves likely: two gateways, of which one is down, are enough.
	umpires []cluster.Peer
}

// vote takes how far each clock that has been read is ahead of this node's, and returns how far the agreed time is.
//
// A majority of the hosts must include two stores' or two gateways', since a store and a gateway may be pods on one machine.
// Any other majority, or a tie, needs most of the storage on its side, or a lead of two umpires. In a tie that lead comes first, so only one side wins.
//
// A host that no other agrees with never wins against an earlier clock, whatever storage it has. The log's times never go back,
// so a date in the future would stay for good.
func (e electorate) vote(offsets map[string]time.Duration) (time.Duration, error) {
	voters := slices.Concat(e.storage, e.gateways)
	agreeing, against := split(voters, offsets)
	stores, _ := split(e.storage, offsets)
	gateways, _ := split(e.gateways, offsets)
	ayes, noes := split(e.umpires, offsets)
	// The bucket may share the database's host, so it is no second vote for that clock.
	bucket, farBucket := split([]cluster.Peer{{Name: bucketName}}, offsets)
	lead, umpires := hosts(agreeing)-hosts(against), hosts(ayes)-hosts(noes)
	overruled := lead == 0 && len(farBucket)-umpires >= 2
	backed := 2*len(stores) > len(e.storage) && !overruled || len(bucket)+umpires >= 2
	mayBeAhead := slices.ContainsFunc(against, func(p cluster.Peer) bool { return offsets[p.Name] < 0 })
	if isAlone := hosts(slices.Concat(agreeing, ayes, bucket)) == 1; isAlone && mayBeAhead {
		backed = false
	}
	switch {
	case lead > 0 && max(hosts(stores), hosts(gateways)) > 1, lead >= 0 && backed && len(agreeing) > 0:
		return sorted(agreeing, offsets)[len(agreeing)/2], nil
	case len(against) == 0:
		return 0, errUnchecked
	}
	return 0, fmt.Errorf("%w, which are ahead of it by %v", errSkewed, sorted(slices.Concat(agreeing, against), offsets))
}

// split leaves out the peers that have not been read.
func split(peers []cluster.Peer, offsets map[string]time.Duration) (agreeing, against []cluster.Peer) {
	for _, p := range peers {
		if offset, read := offsets[p.Name]; far(offset) {
			against = append(against, p)
		} else if read {
			agreeing = append(agreeing, p)
		}
	}
	return agreeing, against
}

func sorted(peers []cluster.Peer, offsets map[string]time.Duration) (list []time.Duration) {
	for _, p := range peers {
		list = append(list, offsets[p.Name])
	}
	slices.Sort(list)
	return list
}

func far(offset time.Duration) bool { return offset.Abs() > MaxSkew }

// hosts counts some nodes' machines. A cluster on loopback has only one, so each of its nodes stands for another.
func hosts(peers []cluster.Peer) int {
	seen := map[string]bool{}
	for _, p := range peers {
		host, _, err := net.SplitHostPort(p.Addr)
		if err != nil || host == "localhost" || net.ParseIP(host).IsLoopback() {
			host = p.Name
		}
		seen[host] = true
	}
	return len(seen)
}
