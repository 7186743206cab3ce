package deploy

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"sync"
	"time"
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

// claims has a listener on the first port of each block that this process has claimed.
var claims sync.Map

// claimBlock claims one of the given blocks for as long as this process lives, and returns its first port.
func claimBlock(blocks []int) (int, error) {
	for _, i := range rand.Perm(len(blocks)) {
		first := blocks[i]
		claim, err := net.Listen("tcp", ":"+strconv.Itoa(first))
		if err != nil {
			continue
		}
		if inUse(first) {
			claim.Close()
			continue
		}
		claims.Store(first, claim)
		return first, nil
	}
	return 0, errors.New("found no free port")
}

// inUse reports whether anything listens in a block, as a cluster does after the process that laid it out has ended.
// It calls each port, since listening on one could keep a node from starting.
func inUse(first int) bool {
	for port := first + 1; port < first+blockSize; port++ {
		if c, err := net.DialTimeout("tcp", "127.0.0.1:"+strconv.Itoa(port), time.Second); err == nil {
			c.Close()
			return true
		}
	}
	return false
}

// FreeBlock returns the first of 31 ports in a row that are free, and that neither it nor FreePort will give again in
// any process while this one lives.
func FreeBlock() (int, error) {
	first, err := claimBlock(blocks())
	return first + 1, err
}

var freePorts struct {
	sync.Mutex
	next, end int
}

// FreePort is FreeBlock for one port.
func FreePort() (int, error) {
	p := &freePorts
	p.Lock()
	defer p.Unlock()
	for {
		if p.next == p.end {
			base, err := FreeBlock()
			if err != nil {
				return 0, err
			}
			p.next, p.end = base, base+blockSize-1
		}
		p.next++
		if l, err := net.Listen("tcp", ":"+strconv.Itoa(p.next-1)); err == nil {
			return p.next - 1, l.Close()
		}
	}
}
