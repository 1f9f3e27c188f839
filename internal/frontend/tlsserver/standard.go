//go:build !libssl

package tlsserver

import (
	"crypto/tls"
	"net"
)

type library struct{ config *tls.Config }

func (i *Identity) prepare(tls.Certificate, TicketKeys) error {
	i.config = &tls.Config{MinVersion: tls.VersionTLS12, GetConfigForClient: i.ConfigFor}
	return nil
}

// Server puts TLS on a connection.
func (i *Identity) Server(beneath net.Conn) Conn { return tls.Server(beneath, i.config) }
