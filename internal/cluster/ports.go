package cluster

import (
	"errors"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
)

// A portDealer hands out each host's ports: upward from base, or if that is
// zero, ports that are free on this machine.
type portDealer struct {
	base int
	used map[string]int
	err  error
}

func (d *portDealer) next(host string) string {
	port := d.base + d.used[host]
	d.used[host]++
	if d.base == 0 && d.err == nil {
		port, d.err = FreePort()
	}
	return net.JoinHostPort(host, strconv.Itoa(port))
}

// Free ports lie below the range from which kernels serve outgoing connections,
// one of which could otherwise take a node's port while the node is down.
const lowestPort, portBlocks, blockSize = 10000, 700, 32

var freePorts struct {
	sync.Mutex
	next   int
	claims []net.Listener
}

// FreePort returns a port that is free, and that FreePort won't give again in any
// process while this one lives. A process claims a block of ports by listening on its first.
func FreePort() (int, error) {
	p := &freePorts
	p.Lock()
	defer p.Unlock()
	for range 10000 {
		claiming := (p.next-lowestPort)%blockSize == 0 || len(p.claims) == 0
		if claiming {
			p.next = lowestPort + blockSize*rand.IntN(portBlocks)
		}
		l, err := net.Listen("tcp", ":"+strconv.Itoa(p.next))
		if err != nil && claiming {
			continue
		}
		switch p.next++; {
		case claiming:
			p.claims = append(p.claims, l)
		case err == nil:
			return p.next - 1, l.Close()
		}
	}
	return 0, errors.New("found no free port")
}
