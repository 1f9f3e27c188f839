package bridge

import (
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestASharedSocketIsServedWhicheverBridgeStops(t *testing.T) {
	for stopped := range 2 {
		dir, err := os.MkdirTemp("", "s") //nolint:usetesting // a socket's path must be short
		if err != nil {
			t.Fatal(err)
		}
		defer os.RemoveAll(dir)
		path := filepath.Join(dir, "tracker")
		var listeners [2]net.Listener
		for i := range listeners {
			if listeners[i], err = Listen(t.Context(), path); err != nil {
				t.Fatal(err)
			}
			defer listeners[i].Close()
			go func() {
				for conn, err := listeners[i].Accept(); err == nil; conn, err = listeners[i].Accept() {
					_, _ = conn.Write([]byte{byte(i)}) // the caller notices
					conn.Close()
				}
			}()
		}
		listeners[stopped].Close()
		for deadline := time.Now().Add(30 * time.Second); answerer(path) != 1-stopped; time.Sleep(20 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("nobody answers after bridge %d has stopped", stopped)
			}
		}
	}
}

func answerer(path string) int {
	conn, err := net.Dial("unix", path)
	if err != nil {
		return -1
	}
	defer conn.Close()
	var who [1]byte
	if _, err := conn.Read(who[:]); err != nil {
		return -1
	}
	return int(who[0])
}
