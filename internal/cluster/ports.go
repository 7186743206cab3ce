package cluster

import (
	"errors"
	"math/rand/v2"
	"net"
	"strconv"
)

// A portDealer hands out each host's ports: upward from base, or if that is
// zero, ports that are free on this machine.
type portDealer struct {
	base int
	used map[string]int
	held []net.Listener
	err  error
}

func (d *portDealer) next(host string) string {
	port := d.base + d.used[host]
	d.used[host]++
	if d.base == 0 {
		port = d.free()
	}
	return net.JoinHostPort(host, strconv.Itoa(port))
}

// free finds a port below the range from which kernels serve outgoing
// connections, one of which could otherwise take it while its node is down.
func (d *portDealer) free() int {
	for range 1000 {
		port := 10000 + rand.IntN(22000)
		if l, err := net.Listen("tcp", ":"+strconv.Itoa(port)); err == nil {
			d.held = append(d.held, l)
			return port
		}
	}
	d.err = errors.New("found no free port")
	return 0
}

func (d *portDealer) release() {
	for _, l := range d.held {
		l.Close()
	}
}
