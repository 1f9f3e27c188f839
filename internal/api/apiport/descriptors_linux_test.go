package apiport

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestThePortLeavesDescriptorsForFiles(t *testing.T) {
	var before unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &before); err != nil {
		t.Fatal(err)
	}
	const limit, announcePorts = 1024, 768
	if err := unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: before.Max}); err != nil {
		t.Fatal(err)
	}
	got := ConnectionsMax()
	if err := unix.Setrlimit(unix.RLIMIT_NOFILE, &before); err != nil {
		t.Fatal(err)
	}
	if got == 0 || limit-announcePorts-got < 100 {
		t.Errorf("of %d descriptors the port takes %d", limit, got)
	}
}
