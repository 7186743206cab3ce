package deploy

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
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

const lowestPort, portBlocks, blockSize = 10000, 700, 32

// quietBlocks returns the first port of each block that lies outside the range from which
// the kernel serves outgoing connections, one of which could otherwise take a node's port
// while the node is down. The usual ranges are above all the blocks.
func quietBlocks(outgoing string) []int {
	var low, high int
	fmt.Sscan(outgoing, &low, &high)
	var all, quiet []int
	for i := range portBlocks {
		first := lowestPort + i*blockSize
		if all = append(all, first); first+blockSize <= low || first > high {
			quiet = append(quiet, first)
		}
	}
	if len(quiet) < portBlocks/10 {
		return all // a small risk is better than running out
	}
	return quiet
}

var blocks = sync.OnceValue(func() []int {
	outgoing, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	return quietBlocks(string(outgoing))
})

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
			p.next = blocks()[rand.IntN(len(blocks()))]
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
