package bridge

import (
	"fmt"
	"strings"
	"testing"
)

func TestADatabaseIsNamedInTheDriversFormOrAsAURL(t *testing.T) {
	for dsn, want := range map[string]string{
		"ada:secret@tcp(db:3307)/site":                              "ada secret tcp db:3307 site map[]",
		"mysql://ada:se%2Fc%40ret@db/site":                          "ada se/c@ret tcp db:3306 site map[]",
		"mariadb://ada@[::1]:3307/site?time_zone=%27%2B00:00%27":    "ada  tcp [::1]:3307 site map[time_zone:'+00:00']",
		"mysql://ada:secret@localhost/site?socket=/run/mysqld.sock": "ada secret unix /run/mysqld.sock site map[]",
	} {
		c, err := parseDSN(dsn)
		if err != nil {
			t.Fatalf("%s: %v", dsn, err)
		}
		if got := fmt.Sprintln(c.User, c.Passwd, c.Net, c.Addr, c.DBName, c.Params); got != want+"\n" {
			t.Errorf("%s: got %s", dsn, got)
		}
	}
	for _, dsn := range []string{"", "ada:secret@db:3306/site", "ada:secret@tcp(db)/", "postgres://ada:secret@db/site", "mysql://ada:secret@db", "mysql://ada:secret@db:x/site"} {
		if _, err := parseDSN(dsn); err == nil || !strings.Contains(err.Error(), "tcp(") || strings.Contains(err.Error(), "secret") {
			t.Errorf("%q: got %v", dsn, err)
		}
	}
}
