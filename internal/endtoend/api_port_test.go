package endtoend_test

import (
	"bytes"
	"context"
	"crypto/sha1"
	"fmt"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// Both commands succeed, one after the other. The attempt that the first gave up on must not undo the second.
func TestAnAbandonedRequestDoesNotUndoALaterOne(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster := localtest.Start(t, local.Options{Cluster: quick})
	s := newSite(t, &cluster.Description)
	s.register(1)
	if err := syscall.Kill(s.Nodes[0].PID, syscall.SIGSTOP); err != nil {
		t.Fatal(err)
	}
	resume := func() { _ = syscall.Kill(s.Nodes[0].PID, syscall.SIGCONT) }
	defer resume()
	run(t, "member", "set", "1", "--disabled=false", "--api", strings.Join(s.APIURLs(), ","), "--token", s.Token)
	run(t, "member", "set", "1", "--disabled", "--api", s.Nodes[1].APIURL, "--token", s.Token)
	resume()
	time.Sleep(6 * time.Second)
	member, err := api.GetMember.Call(t.Context(), s.api, &api.MemberRef{ID: 1})
	if err != nil || !member.Disabled {
		t.Fatalf("the member was disabled last, and now reads disabled=%v, error %v", member.Disabled, err)
	}
}

// The load balancer's probe, the witnesses and the site share this port with whoever can reach it.
func TestIdleConnectionsWithoutATokenDoNotCloseTheAPIPort(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	url := localtest.Start(t, local.Options{Cluster: quick, Nodes: 1}).Nodes[0].APIURL
	for range 4096 {
		conn, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		if _, err := conn.Write([]byte("GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n")); err != nil {
			t.Fatal(err)
		}
	}
	http.DefaultClient.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	if status, body := get(ctx, url+"/readyz"); status != http.StatusOK {
		t.Fatalf("/readyz: %d %s", status, body)
	}
}

func TestATorrentOf166000FilesIsStoredAndServed(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const files = 166_000
	var info bytes.Buffer
	info.WriteString("d5:filesl")
	for i := range files {
		fmt.Fprintf(&info, "d6:lengthi1e4:pathl125:%0125dee", i)
	}
	fmt.Fprintf(&info, "e4:name1:a12:piece lengthi%de6:pieces20:%020d7:privatei1ee", files, 0)
	hash := model.InfoHash(sha1.Sum(info.Bytes()))
	s := newSite(t, &localtest.Start(t, local.Options{Cluster: quick}).Description)
	if err := s.api.PutTorrent(t.Context(), hash, []byte("d4:info"+info.String()+"e")); err != nil {
		t.Fatal(err)
	}
	token, err := s.api.AddWitnessHost(t.Context(), "w")
	if err != nil {
		t.Fatal(err)
	}
	witness := newSite(t, &local.Description{Token: token, Nodes: s.Nodes})
	got, err := witness.api.Do(t.Context(), http.MethodGet, "/v1/witness/torrents/"+hash.String(), "", nil)
	if err != nil || info.Len() < 24e6 || !bytes.Equal(got, info.Bytes()) {
		t.Errorf("a witness got %d bytes of %d, %v", len(got), info.Len(), err)
	}
}
