package acme

import (
	"errors"
	"fmt"
	"net"
	"net/mail"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
)

// Config is the section [acme] of a node's configuration.
type Config struct {
	Names     []string `toml:"names" comment:"The names on the certificate. Port 80 of each must lead to the nodes' plain announce ports."`
	Directory string   `toml:"directory" comment:"The authority's ACME directory. Naming it accepts its terms of service."`
	Email     string   `toml:"email,omitempty"`
	Ports     []string `toml:"ports" comment:"The ports that serve the certificate: announce, api or both."`
	Dir       string   `toml:"dir" comment:"Where this node keeps the certificate. Keep it outside data_dir."`
	// FrontEnds is off because it gives the key to whoever has a front-end node's token. Set it to spare those nodes
	// certificates of their own. See journal/certificates-for-front-ends.md.
	FrontEnds bool `toml:"front_ends,omitempty" comment:"Whether front-end nodes may fetch the certificate and its key."`
}

// File is where the chain and its key lie.
func (c *Config) File() string { return filepath.Join(c.Dir, "certificate.pem") }

// Check refuses settings with which no order could succeed.
func (c *Config) Check() error {
	if len(c.Names) == 0 || len(c.Names) > namesMax {
		return fmt.Errorf("names: give 1 to %d", namesMax)
	}
	for _, name := range c.Names {
		if !hostName.MatchString(name) || net.ParseIP(name) != nil {
			return fmt.Errorf("names: %q must be a name in lower-case ASCII, such as tracker.example.org, and no address or wildcard", name)
		}
	}
	if u, err := url.Parse(c.Directory); err != nil || u.Scheme != "https" || u.Host == "" {
		return errors.New("directory: must be the https:// URL of an authority's ACME directory")
	}
	if address, err := mail.ParseAddress(c.Email); c.Email != "" && (err != nil || address.Address != c.Email) {
		return fmt.Errorf("email: %q is not an address", c.Email)
	}
	if c.FrontEnds && slices.Contains(c.Ports, "api") {
		return errors.New("front_ends: must be false while the API serves the certificate, since a front-end node could pose as the API")
	}
	if c.Dir == "" {
		return errors.New("dir: is missing")
	}
	return nil
}

const namesMax = 25

var hostName = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]*[a-z0-9])?(\.[a-z0-9]([a-z0-9-]*[a-z0-9])?)*$`)
