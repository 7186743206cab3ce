package planted

import "runtime"

// Linux can't give one process a wall clock of its own, and Go reads the clock without the C library,
// where it could be intercepted. So every build for the checker has three dials in Go's standard library:
// an offset of the wall clock, a delay before each fsync, and an error for each fsync or read of a file. They lie in a file that the process maps
// and lab.Dials writes. The system's own source is untouched, and the monotonic clock runs on as it would.

const failRead = "if Dials.Failing == 1 && onDisk(fd) { return -1, EIO }\n"

// dialEdits are relative to GOROOT.
var dialEdits = []Edit{
	{"src/time/time.go", "\tsec, nsec, mono := runtimeNow()\n", "\tsec, nsec, mono := runtimeNow()\n\tsec += syscall.Dials.ClockOffset\n"},
	{"src/time/time.go", "\t\"math/bits\"\n", "\t\"math/bits\"\n\t\"syscall\"\n"},
	{"src/syscall/syscall_linux.go", "\t// N.B. Calling RawSyscall here is unsafe", `
	if (trap == SYS_FSYNC || trap == SYS_FDATASYNC) && Dials.SyncDelay != (Timespec{}) {
		RawSyscall6(SYS_NANOSLEEP, uintptr(unsafe.Pointer(&Dials.SyncDelay)), 0, 0, 0, 0, 0)
	}
	// N.B. Calling RawSyscall here is unsafe`},
	{"src/syscall/zsyscall_linux_" + runtime.GOARCH + ".go", "func read(fd int, p []byte) (n int, err error) {\n", "func read(fd int, p []byte) (n int, err error) {\n" + failRead},
	{"src/syscall/zsyscall_linux_" + runtime.GOARCH + ".go", "func pread(fd int, p []byte, offset int64) (n int, err error) {\n",
		"func pread(fd int, p []byte, offset int64) (n int, err error) {\n" + failRead},
	{"src/syscall/syscall_linux.go", "func Syscall(trap, a1, a2, a3 uintptr) (r1, r2 uintptr, err Errno) {\n", `
func Syscall(trap, a1, a2, a3 uintptr) (r1, r2 uintptr, err Errno) {
	if (trap == SYS_FSYNC || trap == SYS_FDATASYNC) && Dials.Failing == 2 {
		return ^uintptr(0), 0, EIO
	}
`[1:]},
	{"src/syscall/syscall_linux.go", "// Pull in entersyscall/exitsyscall for", `
type dials struct {
	ClockOffset int64
	SyncDelay   Timespec
	Failing     int64 // a lab.Calls
}

// Sockets, and the files of /proc, have no blocks.
func onDisk(fd int) bool {
	var stat Stat_t
	return Fstat(fd, &stat) == nil && stat.Mode&S_IFMT == S_IFREG && stat.Blocks > 0
}

var Dials = new(dials)

func init() {
	path, set := Getenv("SLICEPROOF_CHECKER_DIALS")
	if !set {
		return
	}
	fd, err := Open(path, O_RDONLY|O_CLOEXEC, 0)
	if err != nil {
		panic(err)
	}
	page, err := Mmap(fd, 0, int(unsafe.Sizeof(*Dials)), PROT_READ, MAP_SHARED)
	if err != nil {
		panic(err)
	}
	Dials = (*dials)(unsafe.Pointer(&page[0]))
}

// Pull in entersyscall/exitsyscall for`},
}
