package bridge

import (
	"cmp"
	"context"
	"crypto/rand"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/go-sql-driver/mysql"
)

// silenceMax is how long the database waits for a bridge's next statement. It then ends the
// connection, which frees the locks of a bridge that was paused or lost its power. It is
// chosen, well under the 50 s that the site's own statements wait for a lock.
const silenceMax = 15 * time.Second

// connectionsMax leaves most of a server's usual 151 to the site.
const connectionsMax = 24

// lockWaitMax is how long a statement waits for a row or a table. It then frees what its transaction holds.
const lockWaitMax = 10 * time.Second

// strictMode refuses a value that does not fit, and accepts the zero dates that a site's old rows may have.
const strictMode = "'STRICT_ALL_TABLES,NO_ENGINE_SUBSTITUTION'"

// sessionSettings makes the bridge's statements mean the same on every server, whatever its defaults.
// A session in UTC has no hour that is skipped or repeated. REPEATABLE READ works with every format of the binary log.
var sessionSettings = []string{
	"SET @site_zone = @@session.time_zone",
	fmt.Sprintf(`SET time_zone = '+00:00', sql_mode = %s, autocommit = 1, completion_type = 0, sql_safe_updates = 0, sql_auto_is_null = 0, sql_big_selects = 1,
		sql_select_limit = 18446744073709551615, wait_timeout = %d, innodb_lock_wait_timeout = %[3]d, lock_wait_timeout = %[3]d`,
		strictMode, silenceMax/time.Second, lockWaitMax/time.Second),
	"SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ",
	// Each of these is unknown to some servers. The first would fail a page whose rows the site has written since it began.
	"SET innodb_snapshot_isolation = OFF", "SET max_statement_time = 0", "SET max_execution_time = 0", "SET information_schema_stats_expiry = 0",
}

// InSiteZone returns an expression for what the site's own connection shows at a time of the bridge's.
func InSiteZone(moment string) string { return "CONVERT_TZ(" + moment + ", '+00:00', @site_zone)" }

// FromSiteZone is the inverse of InSiteZone. A time that the site's zone skips becomes the end of that gap.
func FromSiteZone(moment string) string { return "CONVERT_TZ(" + moment + ", @site_zone, '+00:00')" }

// connector gives each connection a watchdog and the sessionSettings.
type connector struct {
	driver.Connector
	probes *sql.DB
}

func (c connector) Connect(ctx context.Context) (driver.Conn, error) {
	socket := &watchedConn{probes: c.probes, lock: "lanternhold connection " + rand.Text()}
	conn, err := c.Connector.Connect(context.WithValue(ctx, watchedConnKey{}, socket))
	if err != nil {
		return nil, err
	}
	// The lock comes last, since it shows work only once the server ends idle connections.
	for _, statement := range append(slices.Clip(sessionSettings), "DO GET_LOCK('"+socket.lock+"', 0)") {
		if _, err := conn.(driver.ExecerContext).ExecContext(ctx, statement, nil); err != nil && errorNumber(err) != errUnknownVariable {
			return nil, errors.Join(fmt.Errorf("setting the database session up: %w", err), conn.Close())
		}
	}
	return conn, nil
}

// Close is called when the database is closed.
func (c connector) Close() error { return c.probes.Close() }

func openDatabase(dsn string) (*sql.DB, error) {
	config, err := parseDSN(dsn)
	if err != nil {
		return nil, fmt.Errorf("database: %w", err)
	}
	// The driver escapes values itself, which saves a round trip for each statement.
	config.InterpolateParams, config.ParseTime = true, false
	config.DialFunc = dialWatched
	config.Timeout, config.WriteTimeout = cmp.Or(config.Timeout, silenceMax), cmp.Or(config.WriteTimeout, silenceMax)
	plain, err := mysql.NewConnector(config)
	if err != nil {
		return nil, err
	}
	probes := sql.OpenDB(plain)
	probes.SetMaxOpenConns(1)
	probes.SetMaxIdleConns(0)
	db := sql.OpenDB(connector{plain, probes})
	db.SetMaxOpenConns(connectionsMax - 1)
	db.SetMaxIdleConns(connectionsMax)
	db.SetConnMaxLifetime(time.Minute)
	db.SetConnMaxIdleTime(silenceMax / 3)
	return db, nil
}

// The database's errors that the bridge tells apart.
const (
	errTooManyConnections = 1040
	errShuttingDown       = 1053
	errTableDenied        = 1142
	errNoSuchTable        = 1146
	errUnknownVariable    = 1193
	errLockWaitTimeout    = 1205
	errDeadlock           = 1213
	errInterrupted        = 1317
	errNoDefault          = 1364
	errIncorrectValue     = 1366
	errSignal             = 1644
	errConnectionKilled   = 1927
	errCheckViolated      = 3819
	errIdleTooLong        = 4031
)

// errorNumber returns zero for an error that the database did not send.
func errorNumber(err error) uint16 {
	if failure, failed := errors.AsType[*mysql.MySQLError](err); failed {
		return failure.Number
	}
	return 0
}
