package main

import (
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
)

// services are the commands that go on through a hangup, which tools send them to have certificates or logs opened again.
var services = []string{"node", "front-end-node", "witness", "bridge"}

func isService(command string) bool {
	name, _, _ := strings.Cut(command, " ")
	return slices.Contains(services, name)
}

// handleHangups keeps SIGHUP from killing a command without a word. A service logs it and goes on. Any other
// command is stopped, as by an interrupt, except under nohup. A closed terminal may send two.
func handleHangups(service bool, stop func()) {
	if signal.Ignored(syscall.SIGHUP) {
		return
	}
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	go func() {
		for range hangups {
			if service {
				slog.New(slog.NewJSONHandler(os.Stderr, nil)).Warn("SIGHUP changes nothing; restart this process to apply new settings")
			} else {
				stop()
			}
		}
	}()
}
