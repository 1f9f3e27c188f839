package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"

	"github.com/alecthomas/kong"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/api/plain"
	"github.com/lanternhold/lanternhold/internal/api/rest"
	"github.com/lanternhold/lanternhold/internal/node/config"
)

// connection is the flags of every command that calls a cluster's API.
type connection struct {
	API    []string `name:"api" env:"LANTERNHOLD_API" placeholder:"URL" help:"The API of one or more nodes. The next is tried when one fails."`
	Token  string   `env:"LANTERNHOLD_TOKEN" help:"The operator's token, a staff account's or a site's."`
	Config string   `type:"existingfile" placeholder:"FILE" help:"On a node's machine: take the address and the operator's token from its configuration."`
	JSON   bool     `name:"json" help:"Print JSON."`
}

func (c *connection) dial() (*client.Client, error) {
	if c.Config != "" {
		return dialNode(c.Config)
	}
	if len(c.API) == 0 || c.Token == "" {
		return nil, errors.New("give --api and --token (or set LANTERNHOLD_API and LANTERNHOLD_TOKEN), or --config on a node's machine")
	}
	return client.New(c.API, c.Token)
}

func dialNode(file string) (*client.Client, error) {
	node, err := config.Load(file)
	if err != nil {
		return nil, err
	}
	token, err := node.Token()
	if err != nil {
		return nil, err
	}
	host, port, err := net.SplitHostPort(node.API.Listen)
	if err != nil {
		return nil, err
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = "localhost"
	}
	address := net.JoinHostPort(host, port)
	if node.API.TLSCertFile == "" {
		return client.New([]string{"http://" + address}, token)
	}
	c, err := client.New([]string{"https://" + address}, token)
	if err != nil {
		return nil, err
	}
	identity, err := node.Identity()
	if err != nil {
		return nil, fmt.Errorf("identity_file: %w", err)
	}
	// The public certificate does not bear the name dialled here, and may be older than its file.
	// So the node is asked for its own. One that has yet to restart with this release knows only the public one.
	own := identity.TLS()
	pinned := own.Certificates[0].Certificate
	if public, err := tls.LoadX509KeyPair(node.API.TLSCertFile, node.API.TLSKeyFile); err == nil {
		pinned = append(pinned, public.Certificate[0])
	}
	c.Pin(own.ServerName, pinned...)
	return c, nil
}

// action sends one request and returns the JSON reply.
type action func(context.Context, *client.Client) ([]byte, error)

// actions maps a command's subcommands, by name, to their requests.
type actions map[string]action

func send[Req, Resp any](op *api.Operation[Req, Resp], request *Req) action {
	return func(ctx context.Context, c *client.Client) ([]byte, error) { return op.Fetch(ctx, c, request) }
}

// run sends the selected subcommand's request and prints the reply.
func (c *connection) run(ctx context.Context, parsed *kong.Context, choices actions) error {
	cluster, err := c.dial()
	if err != nil {
		return err
	}
	defer cluster.Close()
	reply, err := choices[parsed.Selected().Name](ctx, cluster)
	if err != nil {
		return err
	}
	return c.print(reply)
}

func (c *connection) print(reply []byte) error {
	if !c.JSON {
		return plain.Write(os.Stdout, reply)
	}
	_, err := os.Stdout.Write(reply)
	return err
}

// report prints the value behind a pointer, and then returns outcome.
func (c *connection) report(pointer any, outcome error) error {
	rest.FillLists(pointer)
	reply, err := json.Marshal(pointer)
	if err != nil {
		return err
	}
	return cmp.Or(c.print(append(reply, '\n')), outcome)
}
