// Package wan joins three regions of one machine by links that are slow, and that can fail.
//
// Each region is a network namespace with one address, and so is the place of the clients.
// All packets between those pass through this process. So the nodes' own TCP feels the delay, with its handshakes and its
// slow start, and a failed link drops packets in silence. It promises to leave the machine's own network alone, and needs
// Linux with user namespaces and /dev/net/tun, but not root. It imports nothing of the project.
package wan

import (
	"io"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Regions are numbered from 0. Clients is the number of the place where this process is.
	Regions, Clients = 3, 3
	places           = Regions + 1
	mtu              = 1500
	// A link holds so many packets: 5 Gbit/s at a round trip of 70 ms. It drops any more.
	linkPackets = 1 << 14
)

// Address is a place's, in the range that RFC 2544 keeps for benchmarks.
func Address(place int) netip.Addr { return netip.AddrFrom4([4]byte{198, 18, 0, byte(place + 1)}) }

// RoundTrips are those between the first region and the second, the first and the third, and the second and the third.
type RoundTrips [3]time.Duration

// A Map says how far apart the places are.
type Map struct {
	RoundTrips RoundTrips
	// ClientsIn is the region whose delays the clients have. If it is Clients, they are next to every region.
	ClientsIn int
}

func (m Map) delay(from, to int) time.Duration {
	region := [places]int{0, 1, 2, m.ClientsIn}
	if from, to = region[from], region[to]; from == to || from == Clients || to == Clients {
		return 0
	}
	return m.RoundTrips[from+to-1] / 2
}

// A switchboard passes IPv4 packets between the places' devices.
type switchboard struct {
	devices [places]io.ReadWriteCloser
	links   [places][places]link
	crossed atomic.Int64
	reading sync.WaitGroup
}

// A link is one direction between two places.
type link struct {
	delay   time.Duration
	packets chan packet
	cuts    atomic.Int32
}

type packet struct {
	due  time.Time
	data []byte
}

func newSwitchboard(devices [places]io.ReadWriteCloser, distances Map) *switchboard {
	s := &switchboard{devices: devices}
	for from := range places {
		for to := range places {
			if l := &s.links[from][to]; to != from {
				l.delay, l.packets = distances.delay(from, to), make(chan packet, linkPackets)
				go l.deliver(devices[to])
			}
		}
		s.reading.Go(func() { s.forward(from) })
	}
	return s
}

// forward reads a place's packets until its device is closed.
func (s *switchboard) forward(from int) {
	const headerSize, lastByteOfDestination = 20, 19
	for {
		data := make([]byte, mtu)
		n, err := s.devices[from].Read(data)
		if err != nil {
			break
		}
		to := int(data[lastByteOfDestination]) - 1
		if ipv4 := n >= headerSize && data[0]>>4 == 4; !ipv4 || to < 0 || to >= places || to == from {
			continue
		}
		l := &s.links[from][to]
		if l.cuts.Load() > 0 {
			continue
		}
		if from != Clients && to != Clients {
			s.crossed.Add(int64(n))
		}
		select {
		case l.packets <- packet{time.Now().Add(l.delay), data[:n]}:
		default:
		}
	}
	for to := range places {
		if to != from {
			close(s.links[from][to].packets)
		}
	}
}

func (l *link) deliver(to io.Writer) {
	for p := range l.packets {
		time.Sleep(time.Until(p.due))
		to.Write(p.data) // a packet that can't be written is lost, as on any link
	}
}

// Cut drops the packets between a place and some others, both ways, until mend is called.
func (s *switchboard) Cut(place int, others ...int) (mend func()) {
	add := func(n int32) {
		for _, other := range others {
			s.links[place][other].cuts.Add(n)
			s.links[other][place].cuts.Add(n)
		}
	}
	add(1)
	return func() { add(-1) }
}

// Crossed is the bytes that have passed between regions, with their IP and TCP headers.
func (s *switchboard) Crossed() int64 { return s.crossed.Load() }

// Close takes all the links down.
func (s *switchboard) Close() {
	for _, d := range s.devices {
		d.Close()
	}
	s.reading.Wait()
}
