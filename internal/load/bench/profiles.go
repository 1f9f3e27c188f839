package bench

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
)

// saveProfiles writes KIND-RUN-NODE.pprof for the run that begins now. A node that gives none is only named.
func (b *bench) saveProfiles(ctx context.Context, run int) {
	var fetching sync.WaitGroup
	for node, api := range b.target.APIURLs {
		for kind, profile := range map[string]string{"cpu": "profile", "allocs": "allocs"} {
			fetching.Go(func() {
				url := fmt.Sprintf("%s/debug/pprof/%s?seconds=%d", api, profile, max(1, int(b.options.Duration.Seconds())))
				path := filepath.Join(b.options.Profiles, fmt.Sprintf("%s-%d-%d.pprof", kind, run, node+1))
				profile, err := get(ctx, url, b.target.Token)
				if err == nil {
					err = os.WriteFile(path, profile, 0o600)
				}
				if err != nil {
					b.say("no profile of node %d: %v", node+1, err)
				}
			})
		}
	}
	fetching.Wait()
}

// get asks one node and waits as long as it takes, where the API's client would go on to another.
func get(ctx context.Context, url, token string) ([]byte, error) {
	return getWith(ctx, url, http.Header{"Authorization": {"Bearer " + token}})
}

func getWith(ctx context.Context, url string, header http.Header) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	request.Header, request.Close = header, true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", response.Status, body)
	}
	return body, err
}
