package continuous

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/cluster"
	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

const (
	// logsSilenceMax turns to the next node. It is just over what a node takes that waits for two others.
	logsSilenceMax = 3200 * time.Millisecond
	// partWaitMax is how long a node may take to begin. One of 0.7.0 sends no padding while it encodes a snapshot.
	partWaitMax = time.Minute
)

// API is the Source that a cluster's API port offers. Its client should have no RetryTimeout, since the follower retries.
type API struct {
	*client.Client
	// Place names the backup in the cluster's metrics.
	Place string
}

// Logs implements Source.
func (a *API) Logs(ctx context.Context, request *cluster.LogRequest) (logs *cluster.Logs, err error) {
	query := "?after=" + base64.RawURLEncoding.EncodeToString(codec.Encode(request))
	query += "&place=" + url.QueryEscape(a.Place)
	if request.Epoch != 0 {
		query += fmt.Sprintf("&epoch=%x", request.Epoch)
	}
	if request.Padded {
		query += "&padded=true"
	}
	err = a.Stream(client.Hurried(ctx, logsSilenceMax), http.MethodGet, "/v1/backup/log"+query, "", nil, func(r io.Reader) error {
		var record []byte
		var err error
		for len(record) == 0 && err == nil {
			record, err = disk.ReadRecord(r, nil, cluster.LogsBytesMax)
		}
		logs = new(cluster.Logs)
		_, unfinished := io.Copy(io.Discard, r) // so that the connection is used again
		return cmp.Or(err, unfinished, codec.Decode(record, logs))
	})
	if _, refused := errors.AsType[*client.Error](err); refused {
		err = finalError{err}
	} else if err != nil {
		err = errors.New(strings.ReplaceAll(err.Error(), query, "")) // it is long, and tells a reader nothing
	}
	return logs, err
}

// State implements Source.
func (a *API) State(ctx context.Context, epoch uint64, group fsm.Group, packed io.Writer) (last fsm.Stamp, err error) {
	err = a.copyPart(ctx, fmt.Sprintf("/v1/backup/snapshot?epoch=%x&group=%v", epoch, group), packed, func(r io.Reader) (err error) {
		last, err = cluster.ReadStamp(r)
		return err
	})
	return last, err
}

// History implements Source.
func (a *API) History(ctx context.Context, epoch uint64, group fsm.Group, after, through uint64, packed io.Writer) error {
	path := fmt.Sprintf("/v1/backup/history?epoch=%x&group=%v&after=%d&through=%d", epoch, group, after, through)
	return a.copyPart(ctx, path, packed, func(io.Reader) error { return nil })
}

// copyPart passes a reply on, and checks it against its checksum on the way. Once a node has begun, no other is tried.
func (a *API) copyPart(ctx context.Context, path string, packed io.Writer, readStart func(io.Reader) error) error {
	var broken error
	err := a.Stream(client.Waiting(ctx, partWaitMax), http.MethodGet, path, "", nil, func(body io.Reader) error {
		broken = disk.Unpack(io.TeeReader(body, packed), func(r io.Reader) error {
			err := readStart(r)
			if err == nil {
				_, err = io.Copy(io.Discard, r)
			}
			return err
		})
		return nil
	})
	return cmp.Or(err, broken)
}
