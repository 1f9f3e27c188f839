package bridge

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/lanternhold/lanternhold/internal/sleep"
)

// silenceMax is how long the database waits for a bridge's next statement. It then ends the
// connection, which frees the locks of a bridge that was paused or lost its power. It is
// chosen, well under the 50 s that the site's own statements wait for a lock.
const silenceMax = 15 * time.Second

// connectionsMax leaves most of a server's usual 151 to the site.
const connectionsMax = 24

// sessionSettings makes the bridge's statements mean the same on every server. A session in UTC
// has no hour that is skipped or repeated. The mode refuses a value that does not fit, and
// accepts the zero dates that a site's old rows may have.
var sessionSettings = []string{
	"SET @site_zone = @@session.time_zone",
	fmt.Sprintf(`SET time_zone = '+00:00', sql_mode = 'STRICT_ALL_TABLES,NO_ENGINE_SUBSTITUTION', autocommit = 1, sql_safe_updates = 0,
		sql_big_selects = 1, sql_select_limit = 18446744073709551615, wait_timeout = %d, innodb_lock_wait_timeout = 10`, silenceMax/time.Second),
}

// InSiteZone returns an expression for what the site's own connection shows at a time of the bridge's.
func InSiteZone(moment string) string { return "CONVERT_TZ(" + moment + ", '+00:00', @site_zone)" }

// FromSiteZone is the inverse of InSiteZone. A time that the site's zone skips becomes the end of that gap.
func FromSiteZone(moment string) string { return "CONVERT_TZ(" + moment + ", @site_zone, '+00:00')" }

// connector gives each connection the sessionSettings.
type connector struct{ driver.Connector }

func (c connector) Connect(ctx context.Context) (driver.Conn, error) {
	conn, err := c.Connector.Connect(ctx)
	if err != nil {
		return nil, err
	}
	for _, statement := range sessionSettings {
		if _, err := conn.(driver.ExecerContext).ExecContext(ctx, statement, nil); err != nil {
			return nil, errors.Join(fmt.Errorf("setting the database session up: %w", err), conn.Close())
		}
	}
	return conn, nil
}

func openDatabase(dsn string) (*sql.DB, error) {
	config, err := mysql.ParseDSN(dsn)
	if err != nil {
		return nil, err
	}
	// The driver escapes values itself, which saves a round trip for each statement.
	config.InterpolateParams, config.ParseTime = true, false
	plain, err := mysql.NewConnector(config)
	if err != nil {
		return nil, err
	}
	db := sql.OpenDB(connector{plain})
	db.SetMaxOpenConns(connectionsMax)
	db.SetMaxIdleConns(connectionsMax)
	db.SetConnMaxLifetime(time.Minute)
	db.SetConnMaxIdleTime(silenceMax / 3)
	return db, nil
}

// alone runs work while no other bridge does. Its context ends if the lock is lost.
func (b *Bridge) alone(ctx context.Context, work func(context.Context) error) error {
	conn, err := b.DB.Conn(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	const lock = "CONCAT('lanternhold ', MD5(DATABASE()))"
	if _, err := conn.ExecContext(ctx, "DO GET_LOCK("+lock+", 31536000)"); err != nil {
		return err
	}
	defer func() { _, _ = conn.ExecContext(ctx, "DO RELEASE_LOCK("+lock+")") }() // or the connection's end releases it
	locked, unlock := context.WithCancel(ctx)
	pinged := make(chan struct{})
	go func() {
		defer close(pinged)
		defer unlock()
		for held := true; held && sleep.For(locked, silenceMax/5); {
			held = conn.PingContext(ctx) == nil
		}
	}()
	err = work(locked)
	unlock()
	<-pinged
	return err
}

// The database's errors that the bridge tells apart.
const (
	errTooManyConnections = 1040
	errShuttingDown       = 1053
	errNoSuchTable        = 1146
	errLockWaitTimeout    = 1205
	errDeadlock           = 1213
	errIncorrectValue     = 1366
	errSignal             = 1644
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
