package main

import (
	"context"
	"errors"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/node"
	"github.com/lanternhold/lanternhold/internal/node/config"
)

type frontEndCommand struct {
	connection
	List   api.None    `cmd:"" help:"Front-end nodes, and the nodes that each is linked to."`
	Add    api.NameRef `cmd:"" help:"Print a token for a front-end node, in place of any with that name."`
	Revoke api.NameRef `cmd:"" help:"End its token and its open links."`
}

func (c *frontEndCommand) Run(ctx context.Context, parsed *kong.Context) error {
	return c.run(ctx, parsed, actions{
		"list": send(api.ListFrontEnds, &c.List), "add": send(api.PutFrontEnd, &c.Add), "revoke": send(api.RevokeFrontEnd, &c.Revoke),
	})
}

type frontEndNodeCommand struct {
	Nodes       []string `required:"" env:"LANTERNHOLD_NODES" placeholder:"HOST:PORT" help:"The peer ports of the nodes to pass requests to."`
	Token       string   `required:"" env:"LANTERNHOLD_FRONT_END_TOKEN" help:"This machine's token, from lanternhold front-end add."`
	Listen      string   `default:":7001" help:"The port for members' clients."`
	TLSCertFile string   `type:"path" and:"tls" placeholder:"FILE" help:"Give both files to serve TLS. They are read again when they change."`
	TLSKeyFile  string   `type:"path" and:"tls" placeholder:"FILE" help:"The certificate's key."`
	ACMEDir     string   `name:"acme-dir" type:"path" placeholder:"DIR" help:"Or serve the cluster's own certificate, and keep it in this folder. The nodes need front_ends = true under [acme]."`
	PlainListen string   `placeholder:"IP:PORT" help:"A second address that serves plain HTTP, where --listen serves TLS."`
	proxyFlags
	Monitor string `default:"127.0.0.1:7002" help:"The port for /healthz, /readyz and /metrics, which need no token."`
}

func (c *frontEndNodeCommand) Run(ctx context.Context) error {
	if len(c.Nodes) == 0 || c.Listen == "" || c.Monitor == "" {
		return errors.New("--nodes, --listen and --monitor must not be empty")
	}
	if c.ACMEDir != "" && c.TLSCertFile != "" {
		return errors.New("give either --acme-dir or --tls-cert-file")
	}
	if c.PlainListen != "" && c.TLSCertFile == "" && c.ACMEDir == "" {
		return errors.New("--plain-listen needs a certificate, since --listen serves plain HTTP without one")
	}
	return node.RunFrontEnd(ctx, &node.FrontEnd{Nodes: c.Nodes, Token: strings.TrimSpace(c.Token), Monitor: c.Monitor, ACMEDir: c.ACMEDir, Announce: config.Announce{
		Port:        config.Port{Listen: c.Listen, TLSCertFile: c.TLSCertFile, TLSKeyFile: c.TLSKeyFile},
		PlainListen: c.PlainListen, TrustedProxies: c.TrustedProxies, ProxyHeader: c.ProxyHeader,
	}})
}
