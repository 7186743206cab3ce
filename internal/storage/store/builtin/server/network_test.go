package server_test

import (
	"crypto/tls"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

// A network stands at every store's address, and holds back the bytes to and from
// stores that are cut off. Holding everyone's keys, it can tell who is calling.
type network struct {
	d   *drill
	cut sync.Map // of names
	// held has the pairs of names between which the stores' own calls are held back, one
	// way, while Raft goes on.
	held sync.Map
	// parted has the pairs of names between which Raft is held back too.
	parted sync.Map
	// muted has the names whose Raft messages alone are held back.
	muted sync.Map
	// While narrow is set, a connection for the stores' own calls stalls once it has carried a MiB one way. stalled says that one has.
	narrow, stalled atomic.Bool
	// resets counts the times that all connections were to end, and lose what had been held back.
	resets atomic.Int64
	// roundTrip is the time.Duration between any two stores, and between a gateway and any store but the one that is beside it.
	roundTrip atomic.Int64
	beside    atomic.Value // a store's name, or nothing if all are
}

// wire puts the stores, which must not have started, behind a network.
func (d *drill) wire() *drill {
	defer storetest.NoForks()()
	d.network = &network{d: d}
	for i, n := range d.nodes {
		front := must(tls.Listen("tcp", d.config(n.Name).Addr, &tls.Config{
			Certificates: d.network.keys(n.Name), ClientAuth: tls.RequireAnyClientCert, NextProtos: []string{"h2", "http/1.1"},
		}))
		d.t.Cleanup(func() { front.Close() })
		back := fmt.Sprint("127.0.0.1:", must(deploy.FreePort()))
		d.edit(i, func(c *cluster.Config) { c.Listen = back })
		go func() {
			for {
				conn, err := front.Accept()
				if err != nil {
					return
				}
				go d.network.relay(conn.(*tls.Conn), n.Name, back)
			}
		}()
	}
	return d
}

func (d *drill) cutOff(i int)    { d.network.cut.Store(d.nodes[i].Name, true) }
func (d *drill) reconnect(i int) { d.network.cut.Delete(d.nodes[i].Name) }

func (d *drill) hold(from int, to ...int) {
	for _, i := range to {
		d.network.held.Store([2]string{d.nodes[from].Name, d.nodes[i].Name}, true)
	}
}

func (d *drill) part(i, j int) {
	d.network.parted.Store([2]string{d.nodes[i].Name, d.nodes[j].Name}, true)
	d.network.parted.Store([2]string{d.nodes[j].Name, d.nodes[i].Name}, true)
}

func (d *drill) release(from, to int) {
	d.network.held.Delete([2]string{d.nodes[from].Name, d.nodes[to].Name})
}

func (n *network) keys(name string) []tls.Certificate {
	keys := pki.Keys{Node: &pki.Pair{}}
	cluster.ReadJSON(filepath.Join(n.d.dir, name, cluster.KeysFile), &keys) // the folder is gone if the test has ended
	return []tls.Certificate{keys.Node.Certificate}
}

func (n *network) relay(front *tls.Conn, to, addr string) {
	defer front.Close()
	if front.Handshake() != nil || n.d.ctx.Err() != nil {
		return
	}
	state := front.ConnectionState()
	from := state.PeerCertificates[0].Subject.CommonName
	config := &tls.Config{Certificates: n.keys(from), InsecureSkipVerify: true}
	if state.NegotiatedProtocol != "" {
		config.NextProtos = []string{state.NegotiatedProtocol}
	}
	back, err := tls.Dial("tcp", addr, config)
	if err != nil {
		return
	}
	pair, resets := [2]string{from, to}, n.resets.Load()
	pump := func(dst, src net.Conn) {
		write, end := n.delayed(dst, from, to)
		defer end()
		for buffer, carried := make([]byte, 32<<10), 0; ; {
			size, err := src.Read(buffer)
			if n.narrow.Load() && strings.HasPrefix(from, "store") && state.NegotiatedProtocol == "h2" {
				for carried += size; carried > 1<<20 && n.narrow.Load() && n.d.ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
					n.stalled.Store(true)
				}
			}
			for n.holdsBack(pair, state.NegotiatedProtocol != "h2") {
				time.Sleep(20 * time.Millisecond)
			}
			if n.resets.Load() != resets {
				return
			}
			if written := write(buffer[:size]); err != nil || !written {
				return
			}
		}
	}
	go pump(back, front)
	pump(front, back)
}

func (n *network) holdsBack(pair [2]string, raft bool) bool {
	switch {
	case n.has(&n.cut, pair[0]), n.has(&n.cut, pair[1]), n.has(&n.parted, pair):
		return true
	case raft:
		return n.has(&n.muted, pair[0])
	}
	return n.has(&n.held, pair)
}

// delayed writes to one end of a connection between two nodes, half of their round trip later. end closes it after that.
func (n *network) delayed(dst net.Conn, caller, called string) (write func([]byte) bool, end func()) {
	type packet struct {
		data []byte
		due  time.Time
	}
	line := make(chan packet, 256)
	var failed atomic.Bool
	go func() {
		defer dst.Close()
		for p := range line {
			time.Sleep(time.Until(p.due))
			if _, err := dst.Write(p.data); err != nil {
				failed.Store(true)
			}
		}
	}()
	return func(data []byte) bool {
		p := packet{slices.Clone(data), time.Now()}
		beside := n.beside.Load()
		if far := strings.HasPrefix(caller, "store") && caller != called || !strings.HasPrefix(caller, "store") && beside != nil && beside != called; far {
			p.due = p.due.Add(time.Duration(n.roundTrip.Load() / 2))
		}
		line <- p
		return !failed.Load()
	}, func() { close(line) }
}

func (n *network) has(set *sync.Map, key any) bool {
	_, ok := set.Load(key)
	return ok && n.d.ctx.Err() == nil
}
