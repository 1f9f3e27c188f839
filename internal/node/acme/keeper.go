// Package acme has a cluster obtain, share and renew one certificate, from an authority that speaks ACME (RFC 8555).
//
// The node that leads the directory places the orders. The authority may visit any node, so each is first told the
// answer to the HTTP-01 challenge, which its plain announce port gives. The certificate and its key then go to every
// node over the links between them, and a node that was away asks for them. They are in no log and no backup, since
// the authority can issue another. Each node writes them to one file, which package certs follows like an operator's.
package acme

import (
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/sleep"
)

const (
	tickEvery = time.Second
	// A node asks the others for a newer certificate so often, in case it has missed one. While some do not answer, it asks sooner.
	askEvery, askSilentEvery = time.Minute, 5 * time.Second
	// startWaitMax is how long a node without a certificate waits for the others', before it opens its ports.
	startWaitMax = 5 * time.Second
	startPoll    = 100 * time.Millisecond
)

// Keeper is one node's part.
type Keeper struct {
	Config
	logger *slog.Logger

	mu sync.Mutex
	// held is nil until this node has one for any of its names, from its authority. stored says that the file has it.
	held    *certificate
	stored  bool
	failure string

	// challenging is apart from mu, so that the announce port never waits for the disk.
	challenging sync.Mutex
	challenges  map[string]challenge

	orders orders
}

// Open reads the certificate that the node has, if any. It contacts nobody.
func Open(config Config, logger *slog.Logger) (*Keeper, error) {
	k := &Keeper{Config: config, logger: logger, challenges: map[string]challenge{}}
	if text, err := os.ReadFile(k.File()); err == nil {
		k.held, k.stored = k.suitable(text), true
	}
	k.resumePause()
	return k, os.MkdirAll(k.Dir, 0o700)
}

// Cluster is what a Keeper needs of the other nodes.
type Cluster struct {
	// Ask puts a question to every node's Keeper.Answer, and reports whether all have answered.
	Ask func(question []byte) (answers [][]byte, complete bool)
	// Leads reports whether this node is the one to place orders. Two that think so only cost a certificate more.
	Leads func() bool
}

// question has one of its fields.
type question struct {
	Challenge *challenge `json:"challenge,omitempty"`
	Offer     []byte     `json:"offer,omitempty"`
	// Has is the digest of the asker's certificate, which need not be sent to it.
	Has string `json:"has,omitempty"`
}

func (c Cluster) ask(q question) (answers [][]byte, complete bool) {
	text, _ := json.Marshal(q) // these types never fail
	return c.Ask(text)
}

// Answer answers another node's question, or this one's.
func (k *Keeper) Answer(text []byte) ([]byte, error) {
	var q question
	if err := json.Unmarshal(text, &q); err != nil {
		return nil, err
	}
	switch held := k.current(); {
	case q.Challenge != nil:
		k.expect(*q.Challenge)
	case q.Offer != nil:
		k.adopt(q.Offer)
	case held != nil && held.digest != q.Has:
		return held.text, nil
	}
	return nil, nil
}

// Prepare leaves a file that the ports can load: the cluster's certificate if that can be had at once, and otherwise a stand-in.
func (k *Keeper) Prepare(ctx context.Context, cluster Cluster) error {
	ctx, cancel := context.WithTimeout(ctx, startWaitMax)
	defer cancel()
	for !k.current().valid() {
		// A node that has just started knows only itself, and may take its own answer for all.
		if answered, complete := k.fetch(cluster); complete && (answered > 1 || cluster.Leads()) || !sleep.For(ctx, startPoll) {
			break
		}
	}
	k.mu.Lock() // or the stand-in could replace a certificate that is offered just now
	defer k.mu.Unlock()
	if text, err := os.ReadFile(k.File()); err == nil && parse(text) != nil {
		return nil
	}
	return writeProvisional(k.File(), k.Names)
}

// Run keeps the certificate current until ctx ends.
func (k *Keeper) Run(ctx context.Context, cluster Cluster) {
	for askAt := time.Now(); sleep.For(ctx, tickEvery); {
		ordering := cluster.Leads() && k.isDue(ctx)
		// The last leader may have got one just before it died.
		if ordering || !k.current().valid() || time.Now().After(askAt) {
			askAt = time.Now().Add(askEvery)
			if _, complete := k.fetch(cluster); !complete {
				askAt = time.Now().Add(askSilentEvery)
			}
		}
		if ordering && k.isDue(ctx) {
			k.order(ctx, cluster)
		}
	}
}

// fetch takes the newest of the other nodes' certificates.
func (k *Keeper) fetch(cluster Cluster) (answered int, complete bool) {
	var q question
	k.mu.Lock()
	if k.held != nil && k.stored { // or this node's own answer has the writing tried again
		q.Has = k.held.digest
	}
	k.mu.Unlock()
	answers, complete := cluster.ask(q)
	for _, text := range answers {
		k.adopt(text)
	}
	return len(answers), complete
}

func (k *Keeper) current() *certificate {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.held
}

// adopt stores a certificate if it suits this node, and is newer than its own.
func (k *Keeper) adopt(text []byte) {
	offered := k.suitable(text)
	k.mu.Lock()
	defer k.mu.Unlock()
	if offered == nil || k.held != nil && (offered.compare(k.held) < 0 || offered.digest == k.held.digest && k.stored) {
		return
	}
	err := replaceFile(k.File(), text)
	if k.held, k.stored, k.failure = offered, err == nil, ""; err != nil {
		k.failure = err.Error()
		k.logger.Error("the new certificate could not be stored, so it is not served", "error", err)
		return
	}
	k.logger.Info("this node has a new certificate", "names", offered.among(k.Names), "expires", offered.leaf.NotAfter)
}

// Status returns when the certificate will be renewed, unless there is none, and why the last attempt here failed.
func (k *Keeper) Status() (renewsAt time.Time, failure string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.held != nil {
		renewsAt = k.held.renewsAt()
	}
	return renewsAt, k.failure
}
