package acme

import (
	"context"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/sleep"
)

// Follower keeps a front-end node's copy of the cluster's certificate in a file, with which that can also start while
// the cluster is away.
type Follower struct {
	Dir string
	// Nodes are all asked, since one may have missed a renewal. Fetch returns nothing if the node has no certificate yet.
	Nodes  []string
	Fetch  func(ctx context.Context, node string) ([]byte, error)
	Logger *slog.Logger

	held *certificate // nil while the file has only a stand-in
	// complaints has each node's last failure, which is logged once.
	complaints map[string]string
}

// File is where the chain and its key lie.
func (f *Follower) File() string { return (&Config{Dir: f.Dir}).File() }

// Prepare leaves a file that the ports can load. That may be a stand-in, since the authority's check may have to pass through them.
func (f *Follower) Prepare(ctx context.Context) error {
	f.complaints = map[string]string{}
	if err := os.MkdirAll(f.Dir, 0o700); err != nil {
		return err
	}
	if text, err := os.ReadFile(f.File()); err == nil {
		if stored := parse(text); stored != nil && !IsProvisional(stored.leaf) {
			f.held = stored
		}
	}
	if !f.held.valid() {
		f.refresh(ctx)
	}
	if f.held != nil {
		return nil
	}
	f.Logger.Warn("the cluster has given no certificate yet, so clients refuse HTTPS")
	return writeProvisional(f.File(), nil)
}

// Run keeps the file current until ctx ends. It asks more often once a new certificate is due.
func (f *Follower) Run(ctx context.Context) {
	for askedAt := (time.Time{}); sleep.For(ctx, tickEvery); {
		due := f.held == nil || time.Now().After(f.held.renewsAt())
		if since := time.Since(askedAt); since >= askEvery || due && since >= askSilentEvery {
			askedAt = time.Now()
			f.refresh(ctx)
		}
	}
}

// refresh stores the newest of the nodes' certificates, if that is newer than its own.
func (f *Follower) refresh(ctx context.Context) {
	texts, failures := make([][]byte, len(f.Nodes)), make([]error, len(f.Nodes))
	var calls sync.WaitGroup
	for i, node := range f.Nodes {
		calls.Go(func() { texts[i], failures[i] = f.Fetch(ctx, node) })
	}
	calls.Wait()
	newest := f.held
	for i, node := range f.Nodes {
		if failures[i] == nil {
			delete(f.complaints, node)
		} else if cause := failures[i].Error(); cause != f.complaints[node] && ctx.Err() == nil {
			f.complaints[node] = cause
			f.Logger.Warn("no certificate from a node", "address", node, "error", cause)
		}
		if offered := parse(texts[i]); offered != nil && (newest == nil || offered.compare(newest) > 0) {
			newest = offered
		}
	}
	if newest == f.held {
		return
	}
	if err := replaceFile(f.File(), newest.text); err != nil {
		f.Logger.Error("the new certificate could not be stored, so it is not served", "error", err)
		return
	}
	f.held = newest
	f.Logger.Info("this front-end node has a new certificate", "names", newest.leaf.DNSNames, "expires", newest.leaf.NotAfter)
}

// Text returns the chain and its key, or nothing while this node has none.
func (k *Keeper) Text() []byte {
	if held := k.current(); held != nil {
		return held.text
	}
	return nil
}
