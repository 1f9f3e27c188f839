package disk

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// isLastHolder reports whether a file has no name left, and is open nowhere else. An error says that it may never be.
func isLastHolder(file *os.File) (bool, error) {
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil {
		return false, err
	}
	if status.Nlink > 0 {
		return false, os.ErrExist // such as in an operator's copy by hard links
	}
	// The kernel grants a lease for writing only to a file's sole holder.
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
	if errors.Is(err, unix.EAGAIN) {
		return false, nil
	}
	if err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	}
	return err == nil, err
}

// writeBack waits for the pages that are on their way to the disk, and sends the dirty ones after them.
// Its error must not be passed over, since the kernel reports a failed write only once.
func writeBack(file *os.File) error {
	conn, err := file.SyscallConn()
	if err != nil {
		return err
	}
	var failure error
	err = conn.Control(func(fd uintptr) {
		failure = unix.SyncFileRange(int(fd), 0, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
	})
	if failure == nil || errors.Is(failure, errors.ErrUnsupported) {
		return err
	}
	return &os.PathError{Op: "sync", Path: file.Name(), Err: failure}
}
