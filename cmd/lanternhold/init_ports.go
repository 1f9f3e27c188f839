package main

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/lanternhold/lanternhold/internal/frontend/certs"
	"github.com/lanternhold/lanternhold/internal/frontend/port"
	"github.com/lanternhold/lanternhold/internal/node/acme"
	"github.com/lanternhold/lanternhold/internal/node/config"
)

// challengePort is the one at which an authority checks a name.
const challengePort = 80

type proxyFlags struct {
	TrustedProxies []config.Network   `placeholder:"NETWORK" help:"Addresses or networks that are proxies, and must name the client."`
	ProxyHeader    port.AddressSource `default:"X-Forwarded-For" help:"Where they name it: X-Forwarded-For, X-Real-IP, PROXY or PROXY+X-Forwarded-For."`
}

// portFlags is init's settings for TLS and proxies.
type portFlags struct {
	ACMEName      []string `name:"acme-name" placeholder:"NAME" help:"The tracker's name, for which the cluster obtains and renews a certificate."`
	ACMEDirectory string   `name:"acme-directory" placeholder:"URL" help:"The ACME directory of the authority to ask. Naming it accepts its terms of service."`
	ACMEEmail     string   `name:"acme-email" placeholder:"ADDRESS" help:"Where that authority may write to you."`
	ACMEFrontEnds bool     `name:"acme-front-ends" help:"Let front-end nodes fetch that certificate and its key."`
	TLSCertFile   string   `type:"existingfile" placeholder:"FILE" help:"Or your own certificate with its chain, which is copied to each node's folder."`
	TLSKeyFile    string   `type:"existingfile" placeholder:"FILE" help:"Its key."`
	TLSPorts      []string `placeholder:"announce,api" help:"The ports that serve the certificate. The default is announce."`
	PlainPort     uint16   `placeholder:"PORT" help:"A second port for plain announces, beside one with TLS. With --acme-name the default is 80, where the authority checks the name."`
	proxyFlags
}

func (f *portFlags) check(ports []string) error {
	automatic, supplied := len(f.ACMEName) > 0, f.TLSCertFile != ""
	switch {
	case supplied != (f.TLSKeyFile != ""):
		return errors.New("--tls-cert-file and --tls-key-file go together")
	case automatic && supplied:
		return errors.New("give either --acme-name or --tls-cert-file")
	case automatic != (f.ACMEDirectory != "") || !automatic && f.ACMEEmail != "":
		return errors.New("--acme-name and --acme-directory go together, and --acme-email needs both; docs/install.md has Let's Encrypt's directory")
	case !automatic && f.ACMEFrontEnds:
		return errors.New("--acme-front-ends needs --acme-name")
	case !automatic && !supplied && len(f.TLSPorts) > 0:
		return errors.New("--tls-ports needs --acme-name or --tls-cert-file")
	case slices.ContainsFunc(ports, func(name string) bool { return name != "announce" && name != "api" }):
		return errors.New("--tls-ports must be announce, api or both")
	case f.PlainPort != 0 && (!automatic && !supplied || !slices.Contains(ports, "announce")):
		return errors.New("--plain-port needs TLS on the announce port, which is plain without it")
	case len(f.TrustedProxies) == 0 && f.ProxyHeader != port.ForwardedFor:
		return errors.New("--proxy-header needs --trusted-proxies")
	}
	return nil
}

// apply adds the settings to what all nodes share.
func (f *portFlags) apply(node *config.Node, host hostFlags) error {
	ports, plainPort := f.TLSPorts, f.PlainPort
	if len(ports) == 0 {
		ports = []string{"announce"}
	}
	if err := f.check(ports); err != nil {
		return err
	}
	node.Announce.TrustedProxies, node.Announce.ProxyHeader = f.TrustedProxies, f.ProxyHeader
	if len(f.ACMEName) > 0 {
		dir := filepath.Join(filepath.Dir(filepath.Clean(node.DataDir)), "acme")
		node.ACME = &acme.Config{Names: f.ACMEName, Directory: f.ACMEDirectory, Email: f.ACMEEmail, Ports: ports, Dir: dir, FrontEnds: f.ACMEFrontEnds}
		if slices.Contains(ports, "announce") {
			plainPort = cmp.Or(plainPort, challengePort)
		} else if host.AnnouncePort != challengePort && len(f.TrustedProxies) == 0 {
			return errors.New("the authority checks the name at port 80, so give --announce-port 80, a proxy in --trusted-proxies, or --tls-ports announce,api")
		}
	}
	if plainPort != 0 {
		if slices.Contains([]uint16{host.AnnouncePort, host.APIPort, host.PeerPort}, plainPort) {
			return fmt.Errorf("--plain-port is %d, and so is another port", plainPort)
		}
		node.Announce.PlainListen = address("", plainPort)
	}
	if f.TLSCertFile == "" {
		return nil
	}
	source, err := certs.Open(f.TLSCertFile, f.TLSKeyFile, nil, slog.New(slog.NewTextHandler(os.Stderr, nil)))
	if err == nil {
		pair := source.InUse()
		node.Use(config.Pair{Cert: pair.CertPEM, Key: pair.KeyPEM}, ports)
	}
	return err
}
