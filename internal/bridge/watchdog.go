package bridge

import (
	"context"
	"database/sql"
	"net"
	"syscall"
	"time"

	"github.com/lanternhold/lanternhold/internal/sleep"
)

// A connection that has lost its packets, as in a failover, is as silent as one whose statement
// takes long, and the driver's COMMIT and ROLLBACK heed no context. So every read has a watchdog.
// From silenceMax on it asks the server, on a new connection, whether it still has this one.
// If so it is at work, since it ends a connection that has been idle for as long.

const (
	probeEvery = 2 * time.Second
	// statementMax is how long even a working server may send nothing. It is far above any statement of the bridge's.
	statementMax = 10 * time.Minute
)

// socketConn lets the driver see that the server has closed an idle connection.
type socketConn interface {
	net.Conn
	syscall.Conn
}

// watchedConn is the socket of one connection to the database.
type watchedConn struct {
	socketConn
	// probes keeps no connection, since an old one may be lost too.
	probes *sql.DB
	// lock is a named lock that only this connection takes. The server's list of threads hides one that runs a site's trigger.
	lock string
}

type watchedConnKey struct{}

// dialWatched fills the watchedConn of the context, which a probe has none of.
func dialWatched(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	watched, isWatched := ctx.Value(watchedConnKey{}).(*watchedConn)
	if err != nil || !isWatched {
		return conn, err
	}
	watched.socketConn = conn.(socketConn)
	return watched, nil
}

func (c *watchedConn) Read(buffer []byte) (int, error) {
	waiting, answered := context.WithCancel(context.Background())
	defer answered()
	defer time.AfterFunc(silenceMax, func() { c.watch(waiting) }).Stop()
	return c.socketConn.Read(buffer)
}

// watch closes the socket once the server has stopped working for it, unless the wait has ended.
func (c *watchedConn) watch(waiting context.Context) {
	patience, cancel := context.WithTimeout(waiting, statementMax)
	defer cancel()
	for working := true; working; {
		working = c.serverWorks(patience) && sleep.For(patience, probeEvery)
	}
	if waiting.Err() == nil {
		_ = c.Close() // the read reports it
	}
}

func (c *watchedConn) serverWorks(ctx context.Context) (held bool) {
	ctx, cancel := context.WithTimeout(ctx, DatabaseWaitMax)
	defer cancel()
	err := c.probes.QueryRowContext(ctx, "SELECT IS_USED_LOCK(?) IS NOT NULL", c.lock).Scan(&held)
	return err == nil && held
}
