// Package turns shares a node's cores among its callers, and any resource between the lanes.
//
// It promises that a flood leaves the node's own work about half of the cores, and each other caller
// its share of the rest. It imports only package service.
package turns

import (
	"cmp"
	"container/list"
	"hash/maphash"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"time"
)

// RoundWork is how much work may begin in one round, for each core. It is about Go's time slice,
// so that a long computation, such as a seal, keeps about half of the cores.
const RoundWork = 10 * time.Millisecond

// A Queue shares the cores among callers, and keeps Go's queue of runnable goroutines short.
//
// Go shares the cores equally among goroutines, so whoever can wake thousands takes nearly all, and every other
// step of the process waits behind them. So work begins in rounds. In each, every caller may begin its share of
// RoundWork. A round ends when a goroutine that has yielded is run again: at once if a core is idle, and otherwise
// when the work before it has had its time. So the costs need only be roughly right.
//
// The shares are equal, except that the unknown addresses together have at most half beside a known caller, since
// they are easily had. A caller may begin work that costs more than it has left, and then owes the rest to its next rounds.
//
// All of a node's ports must share one Queue, or each would take a whole round. The zero value is ready to use.
type Queue struct {
	// Tests set these. They stand for runtime.GOMAXPROCS and runtime.Gosched.
	Cores int
	Yield func()

	mu       sync.Mutex
	accounts map[Caller]*account // of those who have spent something lately
	known    int                 // among them
	work     time.Duration       // of each round, or zero while no rounds are being made
}

// A Caller is whoever is charged for some work: a tenant, or else a share of the strangers.
type Caller struct {
	Tenant   string
	Stranger uint8
	// Handshake gives handshakes a share of their own, so that a connection which has had its one does not queue behind the rest again.
	Handshake bool
	// NewestFirst reverses the caller's queue. In a flood some then wait for ever, but the others hardly at all.
	NewestFirst bool
	// Live work passes the same caller's other work, in every other turn. Both are charged to one account, so no other caller waits longer.
	Live bool
}

// Strangers is how many shares the strangers are divided into. Each address belongs to one of them.
// The higher numbers are for the addresses that tenants have called from.
const Strangers = 64

// known reports whether such callers are few: one share for each tenant, and one for its addresses.
func (c Caller) known() bool { return c.Tenant != "" || c.Stranger >= Strangers }

var addressSeed = maphash.MakeSeed()

// StrangerAt returns the Caller.Stranger of an address. In IPv6 one host may have a whole /64, so that counts as one address.
func StrangerAt(addr net.Addr) uint8 {
	host, _, _ := net.SplitHostPort(addr.String())
	if ip, err := netip.ParseAddr(host); err == nil && ip.Unmap().Is6() {
		host = netip.PrefixFrom(ip, 64).Masked().String()
	}
	return uint8(maphash.String(addressSeed, host) % Strangers)
}

type account struct {
	spent       time.Duration // beyond its shares of the rounds that have ended
	live, other list.List     // of the *turn that wait
	liveWent    bool          // whether the last turn that had waited was live
}

func (a *account) waits() bool { return a.live.Len()+a.other.Len() > 0 }

// next removes the turn that is next. One must be waiting.
func (a *account) next() *turn {
	waiting := &a.other
	if a.liveWent = a.live.Len() > 0 && (!a.liveWent || a.other.Len() == 0); a.liveWent {
		waiting = &a.live
	}
	return waiting.Remove(waiting.Front()).(*turn)
}

type turn struct {
	cost  time.Duration
	begin chan struct{}
}

// Charge is for work that can't be made to wait. The caller's next turn comes so much later.
func (q *Queue) Charge(who Caller, cost time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.account(who).spent += cost
}

// Take waits until the caller may begin work of about that cost. It returns false if cancel is closed first.
func (q *Queue) Take(who Caller, cost time.Duration, cancel <-chan struct{}) bool {
	q.mu.Lock()
	a := q.account(who)
	if !a.waits() && a.spent < q.shares().of(who) {
		a.spent += cost
		q.mu.Unlock()
		return true
	}
	waiting := &a.other
	if who.Live {
		waiting = &a.live
	}
	mine, push := &turn{cost, make(chan struct{})}, waiting.PushBack
	if who.NewestFirst {
		push = waiting.PushFront
	}
	place := push(mine)
	q.mu.Unlock()
	select {
	case <-mine.begin:
		return true
	case <-cancel:
		q.mu.Lock()
		defer q.mu.Unlock()
		waiting.Remove(place) // which does nothing if its turn has come meanwhile
		return false
	}
}

// account needs the lock.
func (q *Queue) account(who Caller) *account {
	if q.work == 0 {
		q.work = RoundWork * time.Duration(cmp.Or(q.Cores, runtime.GOMAXPROCS(0)))
		go q.rounds()
	}
	if q.accounts == nil {
		q.accounts = map[Caller]*account{}
	}
	who.Live = false
	a := q.accounts[who]
	if a == nil {
		a = new(account)
		q.accounts[who] = a
		if who.known() {
			q.known++
		}
	}
	return a
}

type shares struct{ known, stranger time.Duration }

func (s shares) of(who Caller) time.Duration {
	if who.known() {
		return s.known
	}
	return s.stranger
}

// shares needs the lock, and an account.
func (q *Queue) shares() shares {
	known, strangers := time.Duration(q.known), time.Duration(len(q.accounts)-q.known)
	if known > 0 && strangers > known {
		return shares{q.work / 2 / known, q.work / 2 / strangers}
	}
	return shares{q.work / (known + strangers), q.work / (known + strangers)}
}

func (q *Queue) rounds() {
	yield := q.Yield
	if yield == nil {
		yield = runtime.Gosched
	}
	for more := true; more; more = q.round() {
		yield()
	}
}

// extra is what each queue of handshakes gets of the shares that were left unused in the round that is ending, within
// the strangers' half. An honest newcomer may be in that queue behind a flood, and can't be known until its turn.
func (q *Queue) extra(shares shares) time.Duration {
	unused, strangers, queues := q.work, time.Duration(0), 0
	for who, a := range q.accounts {
		used := min(max(a.spent, 0), shares.of(who))
		if unused -= used; who.Tenant == "" {
			strangers += used
		}
		if who.Handshake && a.waits() {
			queues++
		}
	}
	if q.known > 0 {
		unused = min(unused, max(q.work/2-strangers, 0))
	}
	return unused / time.Duration(max(queues, 1))
}

// round ends one round and begins the next. It reports whether anybody has a part in that.
func (q *Queue) round() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	shares := q.shares()
	extra := q.extra(shares)
	for who, a := range q.accounts {
		share := shares.of(who)
		a.spent = max(a.spent-share, 0)
		if who.Handshake && a.waits() {
			a.spent -= extra
		}
		for a.spent < share && a.waits() {
			next := a.next()
			a.spent += next.cost
			close(next.begin)
		}
		if a.spent == 0 && !a.waits() {
			delete(q.accounts, who)
			if who.known() {
				q.known--
			}
		}
	}
	if len(q.accounts) == 0 {
		q.work = 0
	}
	return q.work > 0
}
