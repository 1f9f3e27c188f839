package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// The names under which a kit keeps a certificate that init was given.
const (
	certName = "fullchain.pem"
	keyName  = "privkey.pem"
)

// PublicPorts returns the ports that may serve TLS, by the names of their sections.
func (n *Node) PublicPorts() map[string]*Port {
	return map[string]*Port{"announce": &n.Announce.Port, "api": &n.API}
}

func (n *Node) checkACME() error {
	if n.ACME == nil {
		return nil
	}
	if err := n.ACME.Check(); err != nil {
		return fmt.Errorf("acme.%w", err)
	}
	ports := n.PublicPorts()
	if len(n.ACME.Ports) == 0 || slices.ContainsFunc(n.ACME.Ports, func(name string) bool { return ports[name] == nil }) {
		return errors.New("acme.ports: must be announce, api or both")
	}
	for _, name := range n.ACME.Ports {
		if ports[name].TLSCertFile != "" {
			return fmt.Errorf("%s.tls_cert_file: must be empty, since acme.ports names that port", name)
		}
	}
	if n.Announce.PlainListen == "" && (n.Announce.TLSCertFile != "" || slices.Contains(n.ACME.Ports, "announce")) {
		return errors.New("announce.plain_listen: is needed, such as ':80', since the authority checks the names over plain HTTP")
	}
	return nil
}

// useACME points the ports at the cluster's own certificate.
func (n *Node) useACME() {
	for _, name := range n.ACME.Ports {
		port := n.PublicPorts()[name]
		port.TLSCertFile, port.TLSKeyFile = n.ACME.File(), n.ACME.File()
	}
}

// Pair is a certificate chain and its key, for a kit to give to each node.
type Pair struct{ Cert, Key []byte }

// Use has some ports of a node that is yet to be issued serve a pair.
func (n *Node) Use(pair Pair, ports []string) {
	n.carried = []secret{{certName, pair.Cert}, {keyName, pair.Key}}
	for _, name := range ports {
		port := n.PublicPorts()[name]
		port.TLSCertFile, port.TLSKeyFile = certName, keyName
	}
}

// Inherit gives a node that is yet to be issued the settings for TLS and proxies of one that Kit.Last has returned,
// with the files that lie in its folder.
func (n *Node) Inherit(from *Node) error {
	announce, api := n.Announce.Listen, n.API.Listen
	n.Announce, n.API, n.ACME = from.Announce, from.API, from.ACME
	n.Announce.Listen, n.API.Listen = announce, api
	for _, name := range []string{n.Announce.TLSCertFile, n.Announce.TLSKeyFile, n.API.TLSCertFile, n.API.TLSKeyFile} {
		if name != filepath.Base(name) || slices.ContainsFunc(n.carried, func(s secret) bool { return s.name == name }) {
			continue
		}
		text, err := os.ReadFile(filepath.Join(filepath.Dir(from.Path), name))
		if err != nil {
			return fmt.Errorf("%s names a file that the new node needs too: %w", from.Path, err)
		}
		n.carried = append(n.carried, secret{name, text})
	}
	return nil
}
