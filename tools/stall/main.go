// Command stall runs a test again and again, and freezes it and its children at random, as a busy host would.
// A test that keeps real time should pass 20 runs before it is committed.
//
//	go test -exec "go run $PWD/tools/stall" ./internal/frontend/port -run TestName
package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"
)

func main() {
	runs := flag.Int("runs", 20, "how often the command must pass")
	longest := flag.Duration("longest", 500*time.Millisecond, "the longest stall")
	gap := flag.Duration("gap", 2*time.Second, "the longest time between two stalls")
	flag.Parse()
	if flag.NArg() == 0 || *longest <= 0 || *gap <= 0 {
		fmt.Fprintln(os.Stderr, "usage: stall [-runs N] [-longest DURATION] [-gap DURATION] COMMAND...")
		os.Exit(2)
	}
	for run := 1; run <= *runs; run++ {
		if err := runStalled(flag.Args(), *longest, *gap); err != nil {
			fmt.Fprintf(os.Stderr, "stall: run %d of %d: %v\n", run, *runs, err)
			os.Exit(1)
		}
	}
}

// runStalled gives the command a process group, which is what it freezes.
func runStalled(args []string, longest, gap time.Duration) error {
	command := exec.Command(args[0], args[1:]...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	interrupted := make(chan os.Signal, 1)
	signal.Notify(interrupted, os.Interrupt, syscall.SIGTERM)
	defer signal.Stop(interrupted)
	if err := command.Start(); err != nil {
		return err
	}
	ended := make(chan error, 1)
	go func() { ended <- command.Wait() }()
	send := func(s syscall.Signal) { _ = syscall.Kill(-command.Process.Pid, s) } // fails only once the group has ended
	for {
		select {
		case err := <-ended:
			return err
		case <-interrupted:
			send(syscall.SIGKILL)
		case <-time.After(rand.N(gap)):
			send(syscall.SIGSTOP)
			time.Sleep(rand.N(longest))
			send(syscall.SIGCONT)
		}
	}
}
