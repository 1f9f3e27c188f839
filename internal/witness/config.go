package witness

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// WitnessesMax is the most witnesses on one machine.
	WitnessesMax = 256
	// firstPortDefault is where the range starts if Listen names no port.
	firstPortDefault = 10_000
)

// Config describes one witness host.
type Config struct {
	APIURLs []string
	Token   string
	// Listen has at most one endpoint of each address family, and their port is the first
	// of the range that witnesses draw from. An unspecified address means the one that
	// reaches the first API URL.
	Listen []netip.AddrPort
	// LastPort ends the range. Zero means the last there is.
	LastPort uint16
	// SingleFamily stops the machine from adding an address of the other family from
	// the same interface, when Listen has only one.
	SingleFamily bool
	// Advertise holds what peer lists show in place of Listen, each HOST or HOST:PORT.
	// A port is the one that a NAT maps to the first of the range.
	Advertise []string
	Witnesses int
	// BudgetBytesPerSec caps the payload that all witnesses together request.
	BudgetBytesPerSec int64
	// MonthBytesMax caps the payload of each UTC calendar month, unless it is zero.
	MonthBytesMax int64
	// SpoolDir defaults to a folder for this machine in the user's state directory.
	SpoolDir string
	Version  string
	Log      *slog.Logger

	advertised []advertised
}

// complete checks the configuration and fills in its defaults.
func (c *Config) complete() (err error) {
	switch {
	case len(c.APIURLs) == 0:
		return errors.New("api: needs at least one URL")
	case c.Token == "":
		return errors.New("token: must not be empty")
	case c.Witnesses < 1 || c.Witnesses > WitnessesMax:
		return fmt.Errorf("witnesses: must be from 1 to %d", WitnessesMax)
	case c.BudgetBytesPerSec <= 0:
		return errors.New("budget: must be positive")
	case c.MonthBytesMax < 0:
		return errors.New("monthly cap: must not be negative")
	}
	if err := c.checkListen(); err != nil {
		return fmt.Errorf("listen: %w", err)
	}
	c.advertised = nil
	for _, text := range c.Advertise {
		parsed, err := parseAdvertised(text)
		if err != nil {
			return fmt.Errorf("advertise: %w", err)
		}
		if parsed.port != 0 && c.Listen[0].Port() == 0 {
			return errors.New("advertise: a mapped port needs a port in listen too")
		}
		c.advertised = append(c.advertised, parsed)
	}
	if c.SpoolDir == "" {
		var err error
		c.SpoolDir, err = defaultSpoolDir(c.Token)
		return err
	}
	return nil
}

func (c *Config) checkListen() error {
	if len(c.Listen) == 0 || !c.Listen[0].IsValid() || !c.Listen[len(c.Listen)-1].IsValid() {
		return errors.New("must be IP:PORT")
	}
	if len(c.Listen) > int(families) || len(c.Listen) > 1 && (familyOf(c.Listen[0].Addr()) == familyOf(c.Listen[1].Addr()) || c.Listen[0].Port() != c.Listen[1].Port()) {
		return errors.New("takes one IPv4 endpoint, one IPv6 endpoint, or one of each with the same port")
	}
	if first, last := c.ports(); int(last)-int(first)+1 < c.Witnesses {
		return fmt.Errorf("ports %d to %d are too few for %d witnesses", first, last, c.Witnesses)
	}
	return nil
}

func (c *Config) ports() (first, last uint16) {
	return cmp.Or(c.Listen[0].Port(), firstPortDefault), cmp.Or(c.LastPort, math.MaxUint16)
}

// spoolName is the same for all the tokens that a machine has had.
func spoolName(token string) string {
	own := model.SpoolName(sha256.Sum256([]byte(token)))
	_, inherited, _ := strings.Cut(strings.TrimSpace(token), model.TokenSpoolSeparator)
	if _, err := hex.DecodeString(inherited); err == nil && len(inherited) == len(own) {
		return inherited
	}
	return own
}

// defaultSpoolDir follows the token, so a restart finds its spool from any working
// directory and on any port. It moves one that a release named after the token with space around it.
func defaultSpoolDir(token string) (string, error) {
	dir, untrimmed := stateDir(spoolName(strings.TrimSpace(token))), stateDir(spoolName(token))
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		if err := os.Rename(untrimmed, dir); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", fmt.Errorf("spool: %w", err)
		}
	}
	return dir, nil
}

func stateDir(spool string) string {
	name := "witness-" + spool
	if dir := os.Getenv("STATE_DIRECTORY"); dir != "" { // systemd's
		return filepath.Join(dir, name)
	}
	if dir := os.Getenv("XDG_STATE_HOME"); dir != "" {
		return filepath.Join(dir, "lanternhold", name)
	}
	if home, err := os.UserHomeDir(); err == nil {
		if dir := filepath.Join(home, ".local", "state", "lanternhold"); os.MkdirAll(dir, 0o700) == nil {
			return filepath.Join(dir, name)
		}
	}
	// Unlike /tmp, this outlives a reboot. The name cannot be guessed without the token.
	return filepath.Join("/var/tmp", "lanternhold-"+name)
}
