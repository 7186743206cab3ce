package edge

// A new connection waits in the lobby, as a bare socket, until its address has a turn and there is room to serve it.
// Until it has shown a token it can't be told from a flood at the same address, so all are let in in order of arrival.
// Closing those that don't fit would turn the honest away too, and the flood would only connect again.

import (
	"container/list"
	"errors"
	"net"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/turns"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
)

// A lobby is guarded by its listener's lock.
type lobby struct {
	sockets   [shares]list.List // oldest first
	admitting [shares]bool      // whether admit is running
	count     int
}

func (b *lobby) remove(share uint8, e *list.Element) net.Conn {
	b.count--
	return b.sockets[share].Remove(e).(net.Conn)
}

// closeOne closes the newest socket of the share that has most.
func (b *lobby) closeOne() {
	most := 0
	for i := range b.sockets {
		if b.sockets[i].Len() > b.sockets[most].Len() {
			most = i
		}
	}
	b.remove(uint8(most), b.sockets[most].Back()).Close()
}

// An arrival is what Accept returns.
type arrival struct {
	conn net.Conn
	err  error
}

func (l *listener) Accept() (net.Conn, error) {
	l.begin.Do(func() { go l.receive() })
	select {
	case a := <-l.arrivals:
		return a.conn, a.err
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// hand reports whether Accept has taken a.
func (l *listener) hand(a arrival) bool {
	select {
	case l.arrivals <- a:
		return true
	case <-l.closed:
		return false
	}
}

// Close also closes the sockets in the lobby, as the kernel does those that were never accepted.
func (l *listener) Close() error {
	l.mu.Lock()
	l.end()
	for l.lobby.count > 0 {
		l.lobby.closeOne()
	}
	l.mu.Unlock()
	return l.Listener.Close()
}

// receive empties the kernel's queue at once, since all addresses share that.
func (l *listener) receive() {
	for {
		socket, err := l.Listener.Accept()
		if err == nil {
			l.enter(socket)
		} else if !l.hand(arrival{err: err}) || errors.Is(err, net.ErrClosed) {
			return
		}
	}
}

func (l *listener) enter(socket net.Conn) {
	share := l.known.shareOf(socket.RemoteAddr())
	l.mu.Lock()
	defer l.mu.Unlock()
	select {
	case <-l.closed:
		socket.Close()
		return
	default:
	}
	l.lobby.sockets[share].PushBack(socket)
	// The lobby has the files that the open connections leave, and a few of its own so that it is never shut.
	if l.lobby.count++; l.lobby.count > min(max(l.files*3/4-l.opened, l.files/32), limit.MaxLobby) {
		l.lobby.closeOne()
	}
	if !l.lobby.admitting[share] {
		l.lobby.admitting[share] = true
		go l.admit(share)
	}
}

// admit lets in one share's sockets. It takes turns with that share's handshakes, so few of those wait at a time.
func (l *listener) admit(share uint8) {
	for l.stillWaiting(share) {
		if !l.turns.Take(turns.Caller{Stranger: share, Handshake: true}, l.openWork, l.closed) {
			return
		}
		if l.swamped(share) {
			time.Sleep(turns.RoundWork)
		} else if socket := l.next(share); socket != nil {
			if c := l.open(socket, share); !l.hand(arrival{conn: c}) {
				c.Close()
			}
		}
	}
}

// stillWaiting reports whether a share has a socket in the lobby. If not, the next one starts admit again.
func (l *listener) stillWaiting(share uint8) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lobby.admitting[share] = l.lobby.sockets[share].Len() > 0
	return l.lobby.admitting[share]
}

// next returns the oldest socket whose caller is still there, or nil.
func (l *listener) next(share uint8) net.Conn {
	for {
		l.mu.Lock()
		oldest := l.lobby.sockets[share].Front()
		if oldest == nil {
			l.mu.Unlock()
			return nil
		}
		socket := l.lobby.remove(share, oldest)
		l.mu.Unlock()
		if !wasReset(socket) {
			return socket
		}
		socket.Close()
	}
}

// wasReset finds out by an empty write. A read would first return all that was sent, which would then be worked on.
func wasReset(socket net.Conn) bool {
	tcp, ok := socket.(*net.TCPConn)
	if !ok {
		return false
	}
	_, err := tcp.Write(nil)
	return err != nil
}
