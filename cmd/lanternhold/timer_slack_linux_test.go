package main

import (
	"debug/elf"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

const describeVariable = "LANTERNHOLD_TEST_DESCRIBE_PROCESS"

// This follows the product's init, since files are initialized in the order of their names.
func init() {
	if os.Getenv(describeVariable) == "" {
		return
	}
	slacks, slice := make(chan int), uint64(0)
	go func() { // on another thread, since init holds the first
		slack, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		slice = ownSlice()
		slacks <- slack
	}()
	name, _ := os.ReadFile(nameFile)
	fmt.Printf("%d %q %q %q", <-slacks, name, os.Args[1:], os.Getenv(nameVariable))
	if os.Getenv(describeVariable) == "slice" {
		fmt.Printf(" %d", slice)
	}
	os.Exit(0)
}

// ownSlice is zero if the kernel does not tell, or the thread has another policy than the usual one.
func ownSlice() uint64 {
	if attributes, err := unix.SchedGetAttr(0, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
		return attributes.Runtime
	}
	return 0
}

func TestOnlyANodeShortensTheSlicesOfItsThreads(t *testing.T) {
	inherited := ownSlice()
	if inherited == 0 {
		t.Skip("this kernel lets no thread choose its slice")
	}
	for command, slice := range map[string]uint64{"node": min(inherited, uint64(threadSlice)), "bench": inherited} {
		process := exec.Command(os.Args[0], command)
		process.Env = append(os.Environ(), describeVariable+"=slice")
		if got, err := process.Output(); err != nil || !strings.HasSuffix(string(got), fmt.Sprint(" ", slice)) {
			t.Errorf("got %s and %v, want a slice of %d", got, err, slice)
		}
	}
}

func TestANodeTakesTimerSlackAndKeepsItsNameAndArguments(t *testing.T) {
	inherited, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	if err != nil {
		t.Skip("this kernel has no timer slack:", err)
	}
	name, _ := os.ReadFile(nameFile)
	for command, slack := range map[string]int{"node": max(inherited, int(timerSlack)), "bench": inherited} {
		process := exec.Command(os.Args[0], command, "two words")
		process.Env = append(os.Environ(), describeVariable+"=1")
		got, err := process.Output()
		if want := fmt.Sprintf("%d %q %q %q", slack, name, process.Args[1:], ""); err != nil || string(got) != want {
			t.Errorf("got %s and %v, want %s", got, err, want)
		}
	}
}

func TestANodeStartsThroughTheLoader(t *testing.T) {
	binary, err := elf.Open(os.Args[0])
	if err != nil {
		t.Fatal(err)
	}
	defer binary.Close()
	interpreter := binary.Section(".interp")
	if interpreter == nil {
		t.Skip("this build is static")
	}
	loader, err := interpreter.Data()
	if err != nil {
		t.Fatal(err)
	}
	process := exec.Command(strings.TrimRight(string(loader), "\x00"), os.Args[0], "node", "", "two words")
	process.Env = append(os.Environ(), describeVariable+"=1")
	if got, err := process.Output(); err != nil || !strings.Contains(string(got), `["node" "" "two words"]`) {
		t.Errorf("got %s and %v", got, err)
	}
}
