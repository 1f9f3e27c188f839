// Package client speaks to a cluster's two public ports as the manuals
// describe them, and notes how every request ended.
package client

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/lanternhold/lanternhold/blackbox/record"
)

// retryTimeout outlasts the 10 s in which a running node must answer.
const retryTimeout = 12 * time.Second

// connectionsMax shares this process's descriptors, leaving one share for the
// API ports, so that a silent node cannot take them all. Past it a request is Unsent.
func connectionsMax(nodes int) int {
	limit := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // the usual limit stands in
	return int(min(limit.Cur, 1<<16)) / (nodes + 1)
}

// Node is the HOST:PORT of one node's two ports.
type Node struct {
	Announce, API string
	// Authorities, unless it is nil, says that the announce port speaks HTTPS, and whom to trust.
	Authorities *x509.CertPool
}

// Client is safe for concurrent use.
type Client struct {
	Attempts  record.Log[record.Attempt]
	Readiness record.Log[record.Attempt]
	Surprises record.Log[record.Surprise]

	announce, api []*fasthttp.HostClient
}

// New returns a client of the nodes, which it numbers from 0.
func New(nodes []Node) *Client {
	c, connections := new(Client), connectionsMax(len(nodes))
	for _, node := range nodes {
		announce := newPort(node.Announce, connections)
		if node.Authorities != nil {
			announce.IsTLS, announce.TLSConfig = true, &tls.Config{RootCAs: node.Authorities}
		}
		c.announce = append(c.announce, announce)
		c.api = append(c.api, newPort(node.API, connections/len(nodes)))
	}
	return c
}

func newPort(address string, connections int) *fasthttp.HostClient {
	return &fasthttp.HostClient{
		Addr:     address,
		MaxConns: connections,
		// A hidden retry would be a request that the record lacks.
		MaxIdemponentCallAttempts: 1,
		DisablePathNormalizing:    true,
		DialTimeout:               dial,
	}
}

// exchange is one request, and the way to tell whether its answer is a proper one.
type exchange struct {
	node    int
	torrent int32
	from    record.Time
	prepare func(*fasthttp.Request)
	judge   func(status int, body []byte) record.Outcome
	// redirected, unless it is nil, judges a redirect.
	redirected func(location string, body []byte) record.Outcome
	ticketed   bool
}

func (c *Client) do(port *fasthttp.HostClient, e exchange) record.Attempt {
	attempt := c.try(port, e)
	c.Attempts.Add(attempt)
	return attempt
}

func (c *Client) try(port *fasthttp.HostClient, e exchange) record.Attempt {
	request, response := fasthttp.AcquireRequest(), fasthttp.AcquireResponse()
	defer fasthttp.ReleaseRequest(request)
	defer fasthttp.ReleaseResponse(response)
	e.prepare(request)
	request.SetHost(port.Addr)
	if port.IsTLS {
		request.URI().SetScheme("https")
	}

	err := port.DoTimeout(request, response, retryTimeout)
	attempt := record.Attempt{Span: record.Span{From: e.from, To: record.Now()}, Torrent: e.torrent, Node: uint8(e.node), Ticketed: e.ticketed}
	conn, _ := response.LocalAddr().(*connection)
	if conn != nil {
		attempt.Connected = conn.made
	}
	if err != nil {
		attempt.Outcome = failure(err)
		if attempt.Outcome == record.Broken && port.IsTLS && conn.shed() {
			attempt.Outcome = record.TryAgain
		}
	} else if attempt.Outcome = e.outcome(response); attempt.Outcome == record.Wrong {
		text := fmt.Sprintf("%s: %d %.300q", request.RequestURI(), response.StatusCode(), response.Body())
		c.Surprises.Add(record.Surprise{At: attempt.To, Node: attempt.Node, Text: text})
	}
	return attempt
}

func (e *exchange) outcome(response *fasthttp.Response) record.Outcome {
	if response.StatusCode() == fasthttp.StatusFound && e.redirected != nil {
		return e.redirected(string(response.Header.Peek("Location")), response.Body())
	}
	return e.judge(response.StatusCode(), response.Body())
}

func failure(err error) record.Outcome {
	var timeout interface{ Timeout() bool }
	switch {
	case errors.Is(err, fasthttp.ErrNoFreeConns):
		return record.Unsent
	case errors.Is(err, syscall.ECONNREFUSED):
		return record.Unreachable
	case errors.As(err, &timeout) && timeout.Timeout():
		return record.TimedOut
	}
	return record.Broken
}
