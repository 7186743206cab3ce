package wan

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestLinksDelayCountAndFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var devices [places]io.ReadWriteCloser
		var hosts [places]net.Conn
		for i := range places {
			devices[i], hosts[i] = net.Pipe()
		}
		s := newSwitchboard(devices, Map{RoundTrips{30 * time.Millisecond, 50 * time.Millisecond, 70 * time.Millisecond}, Clients})
		defer s.Close()
		const lost = time.Second
		expect := func(from, to int, want time.Duration) {
			t.Helper()
			packet, sent := make([]byte, 100), time.Now()
			packet[0] = 0x45
			copy(packet[16:], Address(to).AsSlice())
			hosts[from].Write(packet)
			hosts[to].SetReadDeadline(sent.Add(lost))
			if hosts[to].Read(packet); time.Since(sent) != want {
				t.Errorf("from %d to %d took %v, want %v", from, to, time.Since(sent), want)
			}
		}
		expect(0, 1, 15*time.Millisecond)
		expect(2, 0, 25*time.Millisecond)
		expect(1, 2, 35*time.Millisecond)
		expect(Clients, 2, 0)
		if s.Crossed() != 300 {
			t.Errorf("%d bytes crossed", s.Crossed())
		}
		mend := s.Cut(0, 1)
		expect(0, 1, lost)
		expect(1, 0, lost)
		expect(0, 2, 25*time.Millisecond)
		mend()
		expect(1, 0, 15*time.Millisecond)
	})
}

func TestClientsInARegionHaveItsDelays(t *testing.T) {
	m := Map{RoundTrips{30 * time.Millisecond, 50 * time.Millisecond, 70 * time.Millisecond}, 1}
	for region, want := range []time.Duration{15 * time.Millisecond, 0, 35 * time.Millisecond} {
		if there, back := m.delay(Clients, region), m.delay(region, Clients); there != want || back != want {
			t.Errorf("region %d is %v and %v away", region, there, back)
		}
	}
}
