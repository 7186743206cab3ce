//go:build linux

package lab

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A Disk is a file system of its own, mounted on a node's folder.
type Disk struct {
	folder string
	image  string // empty if the disk is memory, and so can't tell what was synced
}

const diskSize = 4 << 30

// NewDisk mounts ext4 on a loop device, or failing that a tmpfs.
func NewDisk(folder string) (*Disk, error) {
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return nil, err
	}
	d := &Disk{folder: folder, image: folder + ".img"}
	if run(nil, "mkfs.ext4", "-q", "-m", "0", "-E", "lazy_itable_init,lazy_journal_init", d.image, fmt.Sprint(diskSize>>10, "k")) == nil && d.mount() == nil {
		return d, nil
	}
	os.Remove(d.image)
	d.image = ""
	return d, syscall.Mount("tmpfs", folder, "tmpfs", 0, fmt.Sprint("size=", diskSize/8))
}

// With a long commit interval, little reaches the device unless a program syncs it.
func (d *Disk) mount() error {
	return run(nil, "mount", "-o", "loop,commit=600,noinit_itable,noauto_da_alloc", d.image, d.folder)
}

// ForgetsUnsynced reports whether a power loss is more than a kill.
func (d *Disk) ForgetsUnsynced() bool { return d.image != "" }

// CutPower stops the file system dead: what has not reached the device never will.
func (d *Disk) CutPower() error {
	if d.image == "" {
		return nil
	}
	root, err := os.Open(d.folder)
	if err != nil {
		return err
	}
	defer root.Close()
	const shutdown, noLogFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH
	return unix.IoctlSetPointerInt(int(root.Fd()), shutdown, noLogFlush)
}

// RestorePower mounts the disk again, once its node is dead.
func (d *Disk) RestorePower() error {
	if d.image == "" {
		return nil
	}
	// A process that is just being started holds, for a moment, every file that we had open.
	err := syscall.Unmount(d.folder, 0)
	for start := time.Now(); errors.Is(err, syscall.EBUSY) && time.Since(start) < time.Minute; {
		time.Sleep(10 * time.Millisecond)
		err = syscall.Unmount(d.folder, 0)
	}
	if err != nil {
		return fmt.Errorf("unmounting %s: %w", d.folder, err)
	}
	// The stopped file system lives until its last file is closed, and mounting its device would only bring it back.
	for start := time.Now(); d.hasDevice(); time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > time.Minute {
			return fmt.Errorf("%s is still in use", d.image)
		}
	}
	return d.mount()
}

// hasDevice reports whether the image is attached to a loop device.
func (d *Disk) hasDevice() bool {
	out, _ := exec.Command("losetup", "--associated", d.image).Output()
	return len(out) > 0
}

// Sync writes out what the checker itself has done to the disk.
func (d *Disk) Sync() error { return run(nil, "sync", "--file-system", d.folder) }

func (d *Disk) ballast() string { return filepath.Join(d.folder, "ballast") }

// Room returns the bytes that are free.
func (d *Disk) Room() (int64, error) {
	var fs syscall.Statfs_t
	err := syscall.Statfs(d.folder, &fs)
	return int64(fs.Bavail) * int64(fs.Bsize), err
}

// Fill leaves about so many bytes free, until Free.
func (d *Disk) Fill(leave int64) error {
	room, err := d.Room()
	if err != nil {
		return err
	}
	file, err := os.Create(d.ballast())
	if err != nil {
		return err
	}
	defer file.Close()
	if err := syscall.Fallocate(int(file.Fd()), 0, 0, room-leave); !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	return nil
}

// Free undoes Fill.
func (d *Disk) Free() error { return errors.Join(os.Remove(d.ballast()), d.Sync()) }

// Copy makes the folder to the same as the folder from.
func Copy(from, to string) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	return run(nil, "cp", "-a", "--sparse=always", from, to)
}
