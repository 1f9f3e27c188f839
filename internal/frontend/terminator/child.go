package terminator

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternhold/lanternhold/internal/frontend/certs"
	"github.com/lanternhold/lanternhold/internal/frontend/port"
)

const (
	// relayDescriptor is the first after the standard three.
	relayDescriptor = 3
	// ballastBytes is never touched, and so takes no memory. It makes the collector let as much
	// garbage gather, where it would otherwise run after every hundred handshakes. It is measured.
	ballastBytes = 32 << 20
	// The child of a node that was killed holds the port until it has noticed, which on a busy
	// machine can take longer than starting the node again. Both times are chosen.
	portWaitMax, portRetryEvery = 5 * time.Second, 20 * time.Millisecond
)

// Run is the child's whole life.
func Run() error {
	// These often go to a whole group of processes. The node closes the port when it is ready to.
	signal.Ignore(os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	signal.Ignore(syscall.SIGPIPE) // no failed write is a reason to close the port
	ballast := make([]byte, ballastBytes)
	defer runtime.KeepAlive(ballast)
	conn, err := adopt(relayDescriptor)
	if err != nil {
		return fmt.Errorf("only a node can start this command: %w", err)
	}
	go followNode()
	forwarder, err := listen()
	if err != nil {
		fmt.Print(err)
		return nil // the node reports it
	}
	fmt.Print(ready)
	// This closes the pipe to the node, and keeps a client's socket from becoming standard output.
	if err := unix.Dup2(unix.Stderr, unix.Stdout); err != nil {
		return err
	}
	err = forwarder.Run(direct(conn))
	if errors.Is(err, io.EOF) || errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET) {
		return nil // the node has ended
	}
	return err
}

func listen() (*port.Forwarder, error) {
	var config childConfig
	if err := json.NewDecoder(os.Stdin).Decode(&config); err != nil {
		return nil, err
	}
	logger := slog.New(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: config.LogLevel}))
	certificate, err := certs.Open(config.CertFile, config.KeyFile, &config.Pair, logger)
	if err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(portWaitMax); ; time.Sleep(portRetryEvery) {
		forwarder, err := port.NewForwarder(port.Config{
			Listen: config.Listen, TLS: certificate.Identity, TrustedProxies: config.TrustedProxies, ProxyHeader: config.ProxyHeader, BudgetBytes: config.BudgetBytes,
		})
		if !errors.Is(err, syscall.EADDRINUSE) || time.Now().After(deadline) {
			return forwarder, err
		}
	}
}
