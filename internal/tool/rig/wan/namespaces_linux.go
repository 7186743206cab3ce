package wan

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// insideVariable marks the process that Reenter has started.
const insideVariable = "SLICEPROOF_OWN_NETWORK"

// Inside reports whether this process was started by Reenter, and so may call New.
func Inside() bool { return os.Getenv(insideVariable) != "" }

// Reenter runs this program again, with the same arguments, in a user namespace and a network namespace of its own.
// A process that has threads can't move into those, and a Go program always has. It returns the program's exit code.
func Reenter(ctx context.Context, stdout, stderr io.Writer) (code int, _ error) {
	self, err := os.Executable()
	if err != nil {
		return 0, err
	}
	cmd := exec.CommandContext(ctx, self, os.Args[1:]...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), insideVariable+"=1"), stdout, stderr
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		// In a group of its own it hears of Ctrl-C once, from Cancel. A second signal would kill it.
		Setpgid: true, Pdeathsig: syscall.SIGKILL,
	}
	if err := cmd.Start(); err != nil {
		return 0, fmt.Errorf("this system does not let a user make a network namespace: %w", err)
	}
	if err := cmd.Wait(); !cmd.ProcessState.Exited() {
		return 0, err
	}
	return cmd.ProcessState.ExitCode(), nil
}

// A Network is three regions, and the links between them.
type Network struct {
	*switchboard
	// Each region has a thread that lives in its namespace, and runs what it is sent.
	threads [Regions]chan func()
}

// New makes the regions. They last as long as the process, since a node dies with the thread that started it.
func New(distances Map) (*Network, error) {
	if interfaces, err := net.Interfaces(); err != nil || len(interfaces) == 0 || interfaces[0].Flags&net.FlagUp != 0 {
		return nil, errors.Join(errors.New("this process has no new network namespace of its own"), err)
	}
	n := &Network{}
	var devices [places]io.ReadWriteCloser
	var err error
	if devices[Clients], err = connect(Clients); err != nil {
		return nil, err
	}
	for region := range Regions {
		n.threads[region] = make(chan func())
		go func() {
			runtime.LockOSThread()
			for f := range n.threads[region] {
				f()
			}
		}()
		err := n.In(region, func() (err error) {
			if err = unix.Unshare(unix.CLONE_NEWNET); err == nil {
				devices[region], err = connect(region)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	n.switchboard = newSwitchboard(devices, distances)
	return n, nil
}

// In calls f in a region. The sockets that f opens and the processes that it starts are in that region.
func (n *Network) In(region int, f func() error) error {
	result := make(chan error)
	n.threads[region] <- func() { result <- f() }
	return <-result
}

// connect gives the calling thread's namespace its loopback, and a device with the place's address.
func connect(place int) (*os.File, error) {
	const device = "wan"
	tun, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("opening /dev/net/tun: %w", err)
	}
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, errors.Join(err, unix.Close(tun))
	}
	defer unix.Close(socket)
	up := func(r *unix.Ifreq) { r.SetUint16(unix.IFF_UP) }
	for _, step := range []struct {
		fd      int
		request uint
		name    string
		fill    func(*unix.Ifreq)
	}{
		{socket, unix.SIOCSIFFLAGS, "lo", up},
		{tun, unix.TUNSETIFF, device, func(r *unix.Ifreq) { r.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI) }},
		{socket, unix.SIOCSIFADDR, device, func(r *unix.Ifreq) { r.SetInet4Addr(Address(place).AsSlice()) }},
		{socket, unix.SIOCSIFNETMASK, device, func(r *unix.Ifreq) { r.SetInet4Addr(net.CIDRMask(24, 32)) }},
		{socket, unix.SIOCSIFMTU, device, func(r *unix.Ifreq) { r.SetUint32(mtu) }},
		{socket, unix.SIOCSIFFLAGS, device, up},
	} {
		r, err := unix.NewIfreq(step.name)
		if err == nil {
			step.fill(r)
			err = unix.IoctlIfreq(step.fd, step.request, r)
		}
		if err != nil {
			return nil, errors.Join(fmt.Errorf("setting up the device %s: %w", step.name, err), unix.Close(tun))
		}
	}
	return os.NewFile(uintptr(tun), device), nil
}
