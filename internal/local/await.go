package local

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

const (
	pollEvery   = 50 * time.Millisecond
	pollTimeout = 2 * time.Second
)

// AwaitReplicated waits until every node is ready and sees all the others, and
// every shard has all its voters. It fails if a node that it started has ended.
func (c *Cluster) AwaitReplicated(ctx context.Context) error {
	for {
		var unready error
		for i, node := range c.Nodes {
			if p := c.processes[i]; p != nil && p.hasEnded() {
				return fmt.Errorf("node %d stopped: %s (from %s)", i+1, lastLine(node.LogFile), node.LogFile)
			}
			if unready == nil {
				unready = c.checkReplicated(ctx, node)
			}
		}
		if unready == nil {
			return nil
		}
		if !sleep.For(ctx, pollEvery) {
			return fmt.Errorf("%w: %w", ctx.Err(), unready)
		}
	}
}

// checkReplicated also notes the zones and corrects the addresses, which may have changed since the cluster was created.
func (c *Cluster) checkReplicated(ctx context.Context, node Node) error {
	var status struct {
		FullyReplicated bool `json:"fully_replicated"`
		Nodes           []struct {
			roster.Node
			OwnAddr string `json:"own_peer_addr"`
		} `json:"nodes"`
		Level model.Level `json:"feature_level"`
	}
	if err := get(ctx, node.APIURL, "/v1/cluster", c.Token, &status); err != nil {
		return err
	}
	for _, listed := range status.Nodes {
		// Its port was changed in its configuration. Admitting it there would end a drain.
		if listed.OwnAddr != "" && !listed.Draining {
			path := fmt.Sprintf("/v1/cluster/nodes/%d", listed.ID)
			if err := call(ctx, http.MethodPut, node.APIURL, path, c.Token, map[string]string{"peer_addr": listed.OwnAddr}, nil); err != nil {
				return err
			}
		}
	}
	if !status.FullyReplicated || len(status.Nodes) < len(c.Nodes) {
		return fmt.Errorf("%s: the cluster is not yet fully replicated", node.APIURL)
	}
	if status.Level < model.LevelMin {
		return fmt.Errorf("%s: the cluster has not yet switched its feature level", node.APIURL)
	}
	for _, listed := range status.Nodes {
		if i := int(listed.ID) - 1; i >= 0 && i < len(c.Nodes) {
			c.Nodes[i].Zone = listed.Zone
		}
	}
	return get(ctx, node.APIURL, "/readyz", "", nil)
}

// runningPID returns the process id of a node that is running, or zero.
func runningPID(ctx context.Context, pidFile, apiURL string) int {
	if get(ctx, apiURL, "/healthz", "", nil) != nil {
		return 0
	}
	pid, _ := strconv.Atoi(lastLine(pidFile))
	return pid
}

// get asks one node once.
func get(ctx context.Context, apiURL, path, token string, reply any) error {
	return call(ctx, http.MethodGet, apiURL, path, token, nil, reply)
}

func call(ctx context.Context, method, apiURL, path, token string, request, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	node, err := client.New([]string{apiURL}, token)
	if err != nil {
		return err
	}
	defer node.Close()
	node.RetryTimeout = 0
	return node.JSON(ctx, method, path, request, reply)
}

func lastLine(path string) string {
	text, _ := os.ReadFile(path) // a missing file has no last line
	trimmed := strings.TrimSpace(string(text))
	return trimmed[strings.LastIndexByte(trimmed, '\n')+1:]
}
