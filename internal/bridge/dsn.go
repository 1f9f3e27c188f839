package bridge

import (
	"cmp"
	"errors"
	"net"
	"net/url"
	"regexp"
	"strings"

	"github.com/go-sql-driver/mysql"
)

// errBadDSN repeats nothing of what was given, since that holds a password.
var errBadDSN = errors.New("must be written as user:password@tcp(host:3306)/name, user:password@unix(/path/to/socket)/name " +
	"or mysql://user:password@host:3306/name")

var urlScheme = regexp.MustCompile(`^[a-z0-9+]+://`)

// parseDSN reads the driver's form, or a URL as UNIT3D-Announce has it. Both take the driver's parameters.
func parseDSN(dsn string) (*mysql.Config, error) {
	if urlScheme.MatchString(dsn) {
		return parseURL(dsn)
	}
	config, err := mysql.ParseDSN(dsn)
	if err != nil || config.DBName == "" {
		return nil, errBadDSN
	}
	return config, nil
}

func parseURL(text string) (*mysql.Config, error) {
	u, err := url.Parse(text)
	if err != nil || u.Scheme != "mysql" && u.Scheme != "mariadb" {
		return nil, errBadDSN
	}
	parameters := u.Query()
	address := "tcp(" + net.JoinHostPort(cmp.Or(u.Hostname(), "localhost"), cmp.Or(u.Port(), "3306")) + ")"
	if socket := parameters.Get("socket"); socket != "" {
		address = "unix(" + socket + ")"
	}
	parameters.Del("socket")
	config, err := parseDSN(address + "/" + url.PathEscape(strings.TrimPrefix(u.Path, "/")) + "?" + parameters.Encode())
	if err == nil {
		config.User = u.User.Username()
		config.Passwd, _ = u.User.Password()
	}
	return config, err
}
