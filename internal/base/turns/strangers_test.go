package turns

import (
	"net"
	"testing"
)

func TestTheAddressesOfOneIPv6NetworkHaveOneShare(t *testing.T) {
	shares := func(first string, at int) int {
		ip, used := net.ParseIP(first), map[uint8]bool{}
		for i := range 256 {
			ip[at] = byte(i)
			used[StrangerAt(&net.TCPAddr{IP: ip, Port: i})] = true
		}
		return len(used)
	}
	if first, last := shares("2001:db8::", 8), shares("2001:db8::", 15); first != 1 || last != 1 {
		t.Errorf("one /64 has %d and %d shares", first, last)
	}
	if networks, hosts := shares("2001:db8::", 7), shares("10.0.0.0", 15); networks == 1 || hosts == 1 {
		t.Errorf("256 networks have %d shares, and 256 addresses of IPv4 have %d", networks, hosts)
	}
}
