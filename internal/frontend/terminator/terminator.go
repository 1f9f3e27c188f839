// Package terminator serves a node's HTTPS announce port from a child process.
//
// A handshake leaves 40 kB of garbage and takes most of an announce's processor time. Inside the
// node, that would start a collection of all its state every few seconds, and Go's scheduler would
// hold announces up at every step while it ran. The child's heap is tiny. The kernel shares the cores
// between the two, and the node holds its background work back while handshakes are delayed.
//
// The child is the node's own binary. It keeps no state, ends as soon as the node does, and is
// started again if it ends first or falls silent. Package port has the relay between the two.
package terminator

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lanternhold/lanternhold/internal/frontend/admit"
	"github.com/lanternhold/lanternhold/internal/frontend/certs"
	"github.com/lanternhold/lanternhold/internal/frontend/port"
	"github.com/lanternhold/lanternhold/internal/reexec"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

// Command is the argument on which the program must call Run.
const Command = "tls-terminator"

const (
	// ready is all that a child prints once it listens. Anything else is why it does not.
	ready = "ready"
	// restartAfter spaces out the attempts to replace a child.
	restartAfter = 200 * time.Millisecond
	// closeWaitMax is how long a child may take to answer its last requests. It is derived: one
	// may wait 10 s for the cluster, and as long for its client to read.
	closeWaitMax = 2*port.HeadTimeout + time.Second
	// startWaitMax is how long a child may take to listen. It is chosen.
	startWaitMax = portWaitMax + 25*time.Second
)

// Config describes the port.
type Config struct {
	Listen            string
	CertFile, KeyFile string
	TrustedProxies    []netip.Prefix
	ProxyHeader       port.AddressSource
	BudgetBytes       int64
	LogLevel          slog.Level
}

// childConfig is what a child reads from its standard input.
type childConfig struct {
	Config
	// Pair is the last good one, since the files may be in the middle of a renewal.
	Pair certs.Pair
}

// Terminator keeps a child running.
type Terminator struct {
	config      Config
	handler     port.Handler
	logger      *slog.Logger
	certificate *certs.Source
	current     atomic.Pointer[child]
	// silentLooks counts the looks in a row that found no new heartbeat.
	silentLooks atomic.Int32
	stop        context.CancelFunc
	running     sync.WaitGroup
}

type child struct {
	process *exec.Cmd
	conn    net.Conn
	relay   *port.Relay
}

// Start returns once the port is open.
func Start(config Config, handler port.Handler, logger *slog.Logger) (*Terminator, error) {
	t, err := newTerminator(config, handler, logger)
	if err != nil {
		return nil, err
	}
	first, err := t.startChild()
	if err != nil {
		return nil, err
	}
	t.current.Store(first)
	ctx, stop := context.WithCancel(context.Background())
	t.stop = stop
	t.running.Go(func() { t.supervise(ctx, first) })
	t.running.Go(func() { t.watch(ctx) })
	return t, nil
}

func newTerminator(config Config, handler port.Handler, logger *slog.Logger) (*Terminator, error) {
	// The child logs what is wrong with the files.
	certificate, err := certs.Open(config.CertFile, config.KeyFile, nil, slog.New(slog.DiscardHandler))
	return &Terminator{config: config, handler: handler, logger: logger, certificate: certificate}, err
}

// Status describes the port. Its counts begin again with each child.
func (t *Terminator) Status() port.Status { return t.current.Load().relay.Status() }

// Throttle is port.Server's.
func (t *Terminator) Throttle(pressure admit.Pressure) { t.current.Load().relay.Throttle(pressure) }

// CheckIdleEvery is port.Server.CheckIdleEvery for the present process.
func (t *Terminator) CheckIdleEvery(every time.Duration) {
	t.current.Load().relay.CheckIdleEvery(every)
}

// Close stops accepting, and returns once every request that was read is answered.
func (t *Terminator) Close() {
	t.stop()
	t.running.Wait()
}

func (t *Terminator) supervise(ctx context.Context, running *child) {
	for err := running.serve(ctx); sleep.For(ctx, restartAfter); {
		t.logger.Error("the TLS process is not running, and is started again", "error", err)
		running, err = t.startChild()
		if err == nil {
			t.current.Store(running)
			err = running.serve(ctx)
		}
	}
}

// serve returns when the child has ended, which it is asked to when ctx does.
func (c *child) serve(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() {
		c.relay.ClosePort()
		_ = c.conn.SetDeadline(time.Now().Add(closeWaitMax)) // it may be closed by now
	})()
	err := c.relay.Run(direct(c.conn))
	return errors.Join(err, c.end())
}

func (c *child) end() error {
	_ = c.conn.Close()
	c.kill()
	return c.process.Wait()
}

func (c *child) kill() {
	_ = c.process.Process.Kill() // it may have ended by itself
}

func (t *Terminator) startChild() (*child, error) {
	settings, err := json.Marshal(childConfig{t.config, t.certificate.InUse()})
	if err != nil {
		return nil, err
	}
	ours, theirs, err := socketPair()
	if err != nil {
		return nil, err
	}
	defer theirs.Close()
	path, argv := reexec.Command(Command)
	c := &child{conn: ours, relay: port.NewRelay(port.Config{}, t.handler), process: &exec.Cmd{
		Path: path, Args: argv, Env: childEnvironment(),
		Stdin: bytes.NewReader(settings), Stderr: os.Stderr, ExtraFiles: []*os.File{theirs},
	}}
	output, err := c.process.StdoutPipe()
	if err == nil {
		err = c.process.Start()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("starting the TLS process: %w", err), ours.Close())
	}
	defer time.AfterFunc(startWaitMax, c.kill).Stop()
	if said, _ := io.ReadAll(output); string(said) != ready {
		return nil, errors.New(cmp.Or(string(said), fmt.Sprint("the TLS process: ", c.end())))
	}
	return c, nil
}

// childEnvironment keeps the collector from shrinking the stacks of idle handshakes, each of which would have
// to grow again. The operator's own settings come later, and so prevail.
func childEnvironment() []string {
	return append(os.Environ(), "GODEBUG=gcshrinkstackoff=1,"+os.Getenv("GODEBUG"))
}

func socketPair() (ours net.Conn, theirs *os.File, err error) {
	syscall.ForkLock.RLock()
	fds, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(fds[0])
		syscall.CloseOnExec(fds[1])
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, nil, fmt.Errorf("socketpair: %w", err)
	}
	theirs = os.NewFile(uintptr(fds[1]), "relay")
	if ours, err = adopt(fds[0]); err != nil {
		return nil, nil, errors.Join(err, theirs.Close())
	}
	return ours, theirs, nil
}

// adopt takes a socket's descriptor over.
func adopt(fd int) (net.Conn, error) {
	file := os.NewFile(uintptr(fd), "relay")
	defer file.Close()
	return net.FileConn(file)
}
