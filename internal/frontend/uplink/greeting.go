// Package uplink connects front-end nodes to the nodes that hold the data.
//
// A front-end node has no copy of the directory and no certificate of the cluster. It dials a node's peer port, sends
// a byte that no TLS client begins with, checks the node's certificate, and shows a token. Such a connection never
// reaches the replication layer, and carries only announces and scrapes, which the node treats as its own port's.
// So all that a node takes on a front-end node's word is a request's address and age.
package uplink

import (
	"crypto/tls"
	"errors"
	"io"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/frontend/port"
)

const (
	// preamble is a front-end node's first byte.
	preamble         = 'F'
	greetingBytesMax = 1 << 10
	greetingTimeout  = 5 * time.Second
)

// greeting is what each end says first. The front-end node's text is its token. The node's is why it refuses that, or empty.
type greeting struct{ text string }

func (g *greeting) Code(c *codec.Coder) {
	codec.Version(c, "the link of a front-end node", port.RemoteVersion)
	codec.String(c, &g.text)
}

func greet(to io.Writer, text string) error {
	return disk.WriteRecord(to, codec.Encode(&greeting{text}))
}

func readGreeting(from io.Reader) (string, error) { return readText(from, greetingBytesMax) }

func readText(from io.Reader, bytesMax uint64) (text string, err error) {
	record, err := disk.ReadRecord(from, nil, bytesMax)
	if err != nil {
		return "", err
	}
	var g greeting
	err = codec.Decode(record, &g)
	return g.text, err
}

// abrupt closes without TLS's goodbye, which could block on a silent peer.
type abrupt struct{ *tls.Conn }

func (a abrupt) Close() error { return a.NetConn().Close() }

// proxiesProtocol is offered in the TLS handshake of a link for announces, unless expiredProtocol is. Each request then names its proxy.
const proxiesProtocol = "lanternhold-proxies"

var errOutdated = errors.New("one end of this link runs a release before 0.6.0; upgrade it")

// checkRelease comes after the handshake. Those releases negotiate no protocol.
func checkRelease(conn abrupt) error {
	if conn.ConnectionState().NegotiatedProtocol == "" {
		return errOutdated
	}
	return nil
}
