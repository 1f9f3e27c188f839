//go:build debian

package endtoend_test

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/letsencrypt/pebble/v2/ca"
	"github.com/letsencrypt/pebble/v2/db"
	"github.com/letsencrypt/pebble/v2/va"
	"github.com/letsencrypt/pebble/v2/wfe"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/local"
)

const quickFlags = " --window 2s --interval 2s --torrent-shards 3 --member-shards 2"

// setUpNode follows the manual on a new machine, whose address is 10.0.0.NUMBER.
func setUpNode(own computer, number int, founds bool) computer {
	steps := printed(own.t, "install.md", "3. Set up each machine")[0]
	if !founds {
		steps = regexp.MustCompile(`.* found .*`).ReplaceAllString(steps, "")
	}
	machine := newComputer(own.t)
	machine.run(fmt.Sprintf(`cp -r %s/kit/node-%d node-1; sed -i -E "s/listen = ':/listen = '10.0.0.%[2]d:/; s#^(data_)?dir = '#&$PWD#" node-1/node.toml`, own.root, number) + "\n" + steps)
	return machine
}

// siteOf reaches the first nodes of a kit, at a port of plain announces.
func siteOf(own computer, nodes, plainPort int) *site {
	description := &local.Description{Token: strings.TrimSpace(own.run("cat kit/token"))}
	for number := 1; number <= nodes; number++ {
		description.Nodes = append(description.Nodes, local.Node{
			APIURL: fmt.Sprintf("http://10.0.0.%d:7002", number), AnnounceURL: fmt.Sprintf("http://10.0.0.%d:%d", number, plainPort),
		})
	}
	return newSite(own.t, description)
}

func (c computer) awaitStatus(pattern string) {
	c.t.Helper()
	eventually(c.t, func() error {
		status, err := c.try(printed(c.t, "install.md", "4. Check")[0])
		if err == nil && !regexp.MustCompile("(?s)"+pattern).MatchString(status) {
			return fmt.Errorf("the status lacks %q:\n%s", pattern, status)
		}
		return err
	})
}

func (l *load) requireExact(s *site) {
	s.t.Helper()
	l.stopping.Store(true)
	l.running.Wait()
	for member := 1; member < len(l.totals); member++ {
		s.awaitMember(member, func(m api.Member) bool { return m.Claimed == l.totals[member] })
	}
}

func TestOneNodeWithABackupGrowsToThreeWhileServing(t *testing.T) {
	t.Parallel()
	if !inOwnNetwork(t) {
		return
	}
	own, steps := newComputer(t), printed(t, "install.md", "One node, and growing")
	writeCertificate(t, filepath.Join(own.root, "pair.pem"), time.Hour)
	own.run(strings.TrimSpace(steps[0]) + quickFlags +
		" --tls-cert-file pair.pem --tls-key-file pair.pem --plain-port 7000 --trusted-proxies 192.0.2.0/24 --proxy-header PROXY")
	first, s := setUpNode(own, 1, true), siteOf(own, 3, 7000)
	first.awaitStatus("announces are acknowledged.*1 +announce .*by the operator.*alone and knows of no backup")
	alone := siteOf(own, 1, 7000)
	backup := alone.follow(t.TempDir())
	l := startLoad(s, 4)
	l.awaitProgress(t)
	first.awaitStatus("The continuous backup at .* reaches")

	// A reboot empties /dev/shm, and there is no other node to ask.
	first.powerOff()
	first.run("rm -r /dev/shm/lanternhold-*; systemctl enable --now lanternhold")
	l.awaitProgress(t)

	own.run(steps[1])
	setUpNode(own, 2, false).run("grep \"^proxy_header = 'PROXY'\" /etc/lanternhold/node.toml")
	third := setUpNode(own, 3, false)
	first.run(steps[2])
	third.awaitStatus("is fully replicated, and it can lose a node.*3 +announce .*by the operator")
	l.awaitProgress(t)
	alone.awaitBackedUp()

	first.powerOff()
	l.awaitProgress(t)
	l.requireExact(s)
	run(t, "verify", backup.dest, "--identity", backup.identity)
}

// authority is Pebble, the ACME test server. It finds the nodes under the name localhost, a different one each time.
type authority struct {
	directory string
	roots     *x509.CertPool
	store     *db.MemoryStore
	// reachable holds the numbers of the nodes that the name leads to.
	reachable atomic.Pointer[[]int]
	issued    atomic.Int64
}

func startAuthority(t *testing.T, life time.Duration) *authority {
	a, logger := &authority{roots: x509.NewCertPool(), store: db.NewMemoryStore()}, log.New(io.Discard, "", 0)
	must(t, os.Setenv("PEBBLE_VA_NOSLEEP", "1")) // this process runs one test
	must(t, os.Setenv("PEBBLE_AUTHZREUSE", "0"))
	issuer := ca.New(logger, a.store, "", "ecdsa", 0, 1, map[string]ca.Profile{"default": {ValidityPeriod: uint64(life.Seconds())}})
	a.roots.AddCert(issuer.GetRootCert(0).Cert)
	front := wfe.New(logger, a.store, va.New(logger, 80, 443, true, "", a.store), issuer, []string{"pebble.invalid"}, true, false, 1, 1)
	handler := front.Handler()
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/finalize-order/") {
			defer func() {
				if w.Header().Get("Content-Type") != "application/problem+json; charset=utf-8" { // it refuses some nonces on purpose
					a.issued.Add(1)
				}
			}()
		}
		handler.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	trusted := filepath.Join(t.TempDir(), "trusted.pem")
	must(t, os.WriteFile(trusted, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	must(t, os.Setenv("SSL_CERT_FILE", trusted))
	a.directory = server.URL + wfe.DirectoryPath

	var turn atomic.Int64
	name := httptest.NewUnstartedServer(&httputil.ReverseProxy{ErrorLog: logger, Rewrite: func(r *httputil.ProxyRequest) {
		nodes := *a.reachable.Load()
		r.Out.URL.Scheme, r.Out.URL.Host = "http", fmt.Sprint("10.0.0.", nodes[int(turn.Add(1))%len(nodes)])
	}})
	var err error
	name.Listener, err = net.Listen("tcp", "127.0.0.1:80")
	must(t, err)
	name.Start()
	t.Cleanup(name.Close)
	return a
}

// served returns the certificate that a client gets from a node, if it trusts that.
func (a *authority) served(node int) (*x509.Certificate, error) {
	conn, err := tls.Dial("tcp", fmt.Sprintf("10.0.0.%d:7001", node), &tls.Config{RootCAs: a.roots, ServerName: "localhost"})
	if err != nil {
		return nil, fmt.Errorf("node %d: %w", node, err)
	}
	defer conn.Close()
	return conn.ConnectionState().PeerCertificates[0], nil
}

// awaitShared waits until the nodes serve one certificate in place of the last. While there is a last, no client may be refused.
func (a *authority) awaitShared(t *testing.T, last *x509.Certificate, nodes ...int) (shared *x509.Certificate) {
	t.Helper()
	eventually(t, func() error {
		for i, node := range nodes {
			got, err := a.served(node)
			if last != nil {
				must(t, err)
			}
			if err != nil || got.Equal(last) || i > 0 && !got.Equal(shared) {
				return fmt.Errorf("node %d does not serve the new certificate (%v)", node, err) //nolint:errorlint // it may be nil
			}
			shared = got
		}
		return nil
	})
	return shared
}

func TestAClusterObtainsSharesAndRenewsItsCertificate(t *testing.T) {
	t.Parallel()
	if !inOwnNetwork(t) { // from which no real authority can be reached
		return
	}
	const life = 80 * time.Second
	a, own, all := startAuthority(t, life), newComputer(t), []int{1, 2, 3}
	a.reachable.Store(&[]int{77})
	makeKit := strings.NewReplacer("tracker.example.org", "localhost", "https://acme-v02.api.letsencrypt.org/directory", a.directory).
		Replace(printed(t, "install.md", "TLS and proxies")[0])
	if strings.Count(makeKit, "https://") != 1 || !strings.Contains(makeKit, a.directory) {
		t.Fatalf("this would not ask the test's authority: %s", makeKit)
	}
	own.run(strings.TrimSpace(makeKit) + quickFlags)
	machines := map[int]computer{}
	for _, number := range all {
		machines[number] = setUpNode(own, number, true)
	}
	machines[1].awaitStatus("not issued yet.*has no certificate for localhost yet.*could not get a certificate, and will try again: .*502")

	a.reachable.Store(&all)
	first := a.awaitShared(t, nil, all...)
	machines[2].awaitStatus(`(announce +localhost [^\n]*by the cluster, at .*){3}`)
	s := siteOf(own, 3, 80)
	for i := range s.Nodes {
		s.Nodes[i].AnnounceURL = fmt.Sprintf("https://10.0.0.%d:7001", i+1)
	}
	http.DefaultClient.Transport = &http.Transport{TLSClientConfig: &tls.Config{RootCAs: a.roots, ServerName: "localhost"}}
	l := startLoad(s, 1)

	// The authority is about to revoke it.
	must(t, a.store.SetARIResponse(first.SerialNumber, `{"suggestedWindow": {"start": "2001-01-01T00:00:00Z", "end": "2001-01-02T00:00:00Z"}}`))
	second := a.awaitShared(t, first, all...)
	if !second.NotBefore.Before(first.NotAfter.Add(-life / 2)) {
		t.Errorf("a certificate of %v that was recalled lasted until %v", first.NotBefore, second.NotBefore)
	}

	// The node that has placed the orders dies, and another renews.
	orderer := slices.IndexFunc(all, func(number int) bool {
		_, err := machines[number].try("test -e /var/lib/lanternhold/acme/last-order")
		return err == nil
	}) + 1
	machines[orderer].powerOff()
	others := slices.DeleteFunc(slices.Clone(all), func(number int) bool { return number == orderer })
	a.reachable.Store(&others)
	third := a.awaitShared(t, second, others...)
	l.awaitProgress(t)

	// Its replacement has that certificate from its first handshake on.
	machines[orderer] = setUpNode(own, orderer, false)
	machines[orderer].awaitStatus("As node")
	if got, err := a.served(orderer); !third.Equal(got) || a.issued.Load() != 3 {
		t.Errorf("the authority has issued %d certificates, and the new machine does not serve the last (%v)", a.issued.Load(), err)
	}
	l.requireExact(s)
}

// The name leads only to the front-end node, so the authority's checks pass through that.
func TestAFrontEndNodeServesTheClustersCertificateAndFollowsItsRenewal(t *testing.T) {
	t.Parallel()
	if !inOwnNetwork(t) {
		return
	}
	const edge = 9
	a, own := startAuthority(t, 80*time.Second), newComputer(t)
	a.reachable.Store(&[]int{edge})
	own.run("./lanternhold init --dir kit --acme-name localhost --acme-front-ends --acme-directory " + a.directory + " 10.0.0.1" + quickFlags)
	node := setUpNode(own, 1, true)
	node.awaitStatus("announces are acknowledged")
	f := &frontEnd{t: t, log: filepath.Join(own.root, "edge.log"), args: []string{
		"front-end-node", "--token", siteOf(own, 1, 80).addFrontEnd("edge"), "--nodes", "10.0.0.1:7003", "--acme-dir", filepath.Join(own.root, "edge"),
		"--listen", "10.0.0.9:7001", "--plain-listen", "10.0.0.9:80",
	}}
	f.start()
	t.Cleanup(f.kill)
	first := a.awaitShared(t, nil, 1, edge)
	second := a.awaitShared(t, first, 1, edge)

	// It starts with its copy while the cluster is away.
	node.powerOff()
	f.kill()
	f.start()
	if got := a.awaitShared(t, nil, edge); got.NotBefore.Before(second.NotBefore) {
		t.Errorf("after a restart it serves the certificate of %v, and before that of %v", got.NotBefore, second.NotBefore)
	}
}
