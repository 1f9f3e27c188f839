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
				if err := download(ctx, url, b.target.Token, path); err != nil {
					b.say("no profile of node %d: %v", node+1, err)
				}
			})
		}
	}
	fetching.Wait()
}

// download asks one node and waits as long as it takes, where the API's client would go on to another.
func download(ctx context.Context, url, token, path string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", response.Status, body)
	}
	return os.WriteFile(path, body, 0o600)
}
