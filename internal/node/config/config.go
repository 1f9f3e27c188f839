// Package config reads a node's configuration file, and writes the files that a
// new cluster's nodes start from.
package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/frontend/port"
	"github.com/lanternhold/lanternhold/internal/node/acme"
)

// byteOrderMark is what some editors put at the start of a file.
const byteOrderMark = "\uFEFF"

// Node is one node's configuration file. Relative paths in it start at the
// file's own folder.
type Node struct {
	// Path is the file's own, in full.
	Path string `toml:"-"`
	// Version is that of the build which reads it.
	Version string `toml:"-"`

	DataDir      string     `toml:"data_dir" comment:"The node's log, snapshots and history. If it is lost, the node recovers from the others."`
	IdentityFile string     `toml:"identity_file" comment:"This node's certificate and key. Keep it outside data_dir."`
	TokenFile    string     `toml:"token_file" comment:"The operator's API token, the same on every node."`
	PIDFile      string     `toml:"pid_file,omitempty"`
	LogLevel     slog.Level `toml:"log_level" comment:"DEBUG, INFO, WARN or ERROR."`
	// MemoryBudget is zero for nine tenths of what the cgroup or the machine has.
	MemoryBudget MemoryBudget `toml:"memory_budget,omitempty"`
	// DroppedSettings names those of PortSettings that this node's predecessor had, and that it is meant to do without.
	DroppedSettings []string `toml:"dropped_settings,omitempty"`

	Cluster  Cluster  `toml:"cluster" comment:"Fixed when the cluster is created, and the same on every node."`
	Peer     Peer     `toml:"peer" comment:"Traffic between nodes, always over mutual TLS."`
	Announce Announce `toml:"announce" comment:"The port for members' clients."`
	API      Port     `toml:"api" comment:"The port for the site, witnesses and the staff console."`
	// ACME is off because it needs the tracker's name, and the operator's consent to an authority's terms. Set it to have
	// the cluster obtain and renew its own certificate. See journal/own-certificate.md.
	ACME *acme.Config `toml:"acme,omitempty" comment:"The cluster's own certificate. Keep this the same on every node."`

	// carried is the files that a kit writes beside a new node's configuration.
	carried []secret
}

// Cluster is what a cluster is founded with. Its tags make it a set of flags too.
type Cluster struct {
	Window        Duration `toml:"window" placeholder:"30m" help:"Length of a scoring window."`
	Interval      Duration `toml:"interval" placeholder:"30m" help:"Announce interval handed to clients."`
	TorrentShards int      `toml:"torrent_shards" placeholder:"12" help:"Number of torrent shards."`
	MemberShards  int      `toml:"member_shards" placeholder:"4" help:"Number of member shards."`
	// CompactHistory is absent from the files of the first release, whose founding policy must stay as it was.
	CompactHistory bool `toml:"compact_history" kong:"-"`
	// Level is the feature level that the cluster began at, and is absent for level 1.
	Level model.Level `toml:"founding_level,omitempty" kong:"-"`
}

// DefaultCluster suits a cluster of three to six nodes.
var DefaultCluster = Cluster{
	Window: Duration(30 * time.Minute), Interval: Duration(30 * time.Minute), TorrentShards: 12, MemberShards: 4, CompactHistory: true,
	Level: model.LevelMax,
}

// Peer is how nodes reach each other.
type Peer struct {
	Listen string        `toml:"listen"`
	Nodes  []PeerAddress `toml:"nodes" comment:"This node and those that were there before it or with it. It learns of later ones by itself."`
	// Replicas is absent for three, so that the release before zones can read the file.
	Replicas roster.Replicas `toml:"founding_replicas,omitempty" comment:"This and the zones count only when the cluster is founded or restored."`
}

// PeerAddress is where the others reach one node.
type PeerAddress struct {
	ID      uint16 `toml:"id"`
	Address string `toml:"address"`
	Zone    string `toml:"zone,omitempty"`
}

// Port is a public port.
type Port struct {
	Listen string `toml:"listen"`
	// TLS hides passkeys and tokens, at about 400 µs of processor time an announce. It is off because it needs the
	// operator's certificate. Set it on every port that others can reach. See journal/tls-process.md.
	TLSCertFile string `toml:"tls_cert_file" comment:"Set both files to serve TLS. They are read again when they change."`
	TLSKeyFile  string `toml:"tls_key_file"`
}

// Announce is the announce port.
type Announce struct {
	Port
	// PlainListen keeps serving torrents whose URL is http://, a gain that was not measured. It is off because
	// passkeys then travel in the clear. Set it while members move to HTTPS. See journal/tls-process.md.
	PlainListen string `toml:"plain_listen,omitempty" comment:"A second address that serves plain HTTP, where listen serves TLS."`
	// TrustedProxies gives members behind a proxy their own addresses, a gain that was not measured. It is empty because
	// anyone can send such a header. List the site's own proxies, if it has any. See journal/moving-in-rules.md.
	TrustedProxies []Network          `toml:"trusted_proxies" comment:"Addresses or networks, such as \"10.0.0.5\" or \"10.0.0.0/24\", that are proxies. They must name the client in proxy_header."`
	ProxyHeader    port.AddressSource `toml:"proxy_header,commented" comment:"X-Forwarded-For, X-Real-IP, PROXY for the PROXY protocol, or PROXY+X-Forwarded-For for that behind a CDN."`
}

// Duration is a time.Duration written as in "30m".
type Duration time.Duration

func (d Duration) String() string { return time.Duration(d).String() }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	if err == nil && parsed == 0 {
		// A zero flag would be taken for one that was left out.
		err = errors.New("must not be zero")
	}
	*d = Duration(parsed)
	return err
}

// Load reads and checks a configuration file.
func Load(path string) (*Node, error) {
	node, err := read(path)
	if err != nil {
		return nil, err
	}
	files := []*string{
		&node.DataDir, &node.IdentityFile, &node.TokenFile, &node.PIDFile,
		&node.Announce.TLSCertFile, &node.Announce.TLSKeyFile, &node.API.TLSCertFile, &node.API.TLSKeyFile,
	}
	if node.ACME != nil {
		node.useACME()
		files = append(files, &node.ACME.Dir)
	}
	for _, file := range files {
		if *file != "" && !filepath.IsAbs(*file) {
			*file = filepath.Join(filepath.Dir(node.Path), *file)
		}
	}
	return node, nil
}

// read is Load that leaves the settings as they are written.
func read(path string) (*Node, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	node, text := new(Node), bytes.TrimPrefix(text, []byte(byteOrderMark))
	if err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(node); err != nil {
		return nil, fmt.Errorf("%s: %w", path, explain(err))
	}
	if err := cmp.Or(checkUnits(text), node.check()); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	node.Path, err = filepath.Abs(path)
	return node, err
}

// checkUnits refuses a bare number where a unit is needed. The library would take it for bytes or nanoseconds.
func checkUnits(text []byte) error {
	var given struct {
		MemoryBudget any `toml:"memory_budget"`
		Cluster      struct{ Window, Interval any }
	}
	err := toml.Unmarshal(text, &given)
	isBare := func(value any) bool { _, bare := value.(int64); return bare }
	switch {
	case isBare(given.MemoryBudget):
		return fmt.Errorf("memory_budget %w", errMemoryBudget)
	case isBare(given.Cluster.Window), isBare(given.Cluster.Interval):
		return errors.New("window and interval must be times such as '30m'")
	}
	return err
}

// explain swaps the library's short message for the one that shows the line.
func explain(err error) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		return fmt.Errorf("unknown setting, or one in the wrong section (memory_budget and dropped_settings go before the first, and plain_listen under [announce]):\n%s", unknown.String())
	}
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		return fmt.Errorf("%w\n%s", err, bad.String())
	}
	return err
}

func (n *Node) check() error {
	for _, setting := range []struct{ name, value string }{
		{"data_dir", n.DataDir}, {"identity_file", n.IdentityFile}, {"token_file", n.TokenFile},
		{"peer.listen", n.Peer.Listen},
		{"announce.listen", n.Announce.Listen}, {"api.listen", n.API.Listen},
	} {
		if setting.value == "" {
			return fmt.Errorf("%s is missing", setting.name)
		}
	}
	if err := CheckPeers(n.Peer.Nodes); err != nil {
		return fmt.Errorf("peer.nodes: %w", err)
	}
	zoned := slices.ContainsFunc(n.Peer.Nodes, func(node PeerAddress) bool { return node.Zone != "" })
	if (zoned || n.Peer.Replicas != 0) && !n.Cluster.Level.Follows(model.Zones) {
		return errors.New("peer: this cluster was founded without zones or founding_replicas; use lanternhold cluster add and lanternhold cluster replicas")
	}
	for name, public := range n.PublicPorts() {
		if (public.TLSCertFile == "") != (public.TLSKeyFile == "") {
			return fmt.Errorf("%[1]s.tls_cert_file and %[1]s.tls_key_file go together", name)
		}
	}
	return cmp.Or(n.checkACME(), n.Cluster.Check())
}

// CheckPeers refuses a list of nodes that could not all be told apart and dialled.
func CheckPeers(nodes []PeerAddress) error {
	if len(nodes) == 0 {
		return errors.New("there are none")
	}
	for i, node := range nodes {
		if host, _, err := net.SplitHostPort(node.Address); err != nil || !roster.IsHost(host) {
			return fmt.Errorf("%q is not one host and a port", node.Address)
		}
		if slices.ContainsFunc(nodes[:i], func(other PeerAddress) bool { return other.ID == node.ID || other.Address == node.Address }) {
			return fmt.Errorf("the id or the address of node %d, %s, is given twice", node.ID, node.Address)
		}
	}
	return nil
}

// Token reads the operator's API token.
func (n *Node) Token() (string, error) {
	const tokenBytesMin, tokenBytesMax = 20, 4096
	text, err := os.ReadFile(n.TokenFile)
	if err != nil {
		return "", fmt.Errorf("token_file: %w", err)
	}
	token := strings.TrimSpace(strings.TrimPrefix(string(text), byteOrderMark))
	if !utf8.ValidString(token) || strings.ContainsFunc(token, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return "", fmt.Errorf("token_file: %s must hold the token alone, as one line of UTF-8 text", n.TokenFile)
	}
	if len(token) < tokenBytesMin || len(token) > tokenBytesMax {
		return "", fmt.Errorf("token_file: %s must hold at least %d characters, and at most %d", n.TokenFile, tokenBytesMin, tokenBytesMax)
	}
	return token, nil
}

// Or returns c with each zero setting taken from other.
func (c Cluster) Or(other Cluster) Cluster {
	return Cluster{
		Window: cmp.Or(c.Window, other.Window), Interval: cmp.Or(c.Interval, other.Interval),
		TorrentShards: cmp.Or(c.TorrentShards, other.TorrentShards), MemberShards: cmp.Or(c.MemberShards, other.MemberShards),
		CompactHistory: other.CompactHistory, Level: other.Level,
	}
}

// Check refuses settings that no cluster can run with.
func (c Cluster) Check() error {
	if err := model.CheckPeriods(time.Duration(c.Window).Milliseconds(), time.Duration(c.Interval).Milliseconds()); err != nil {
		return err
	}
	if c.Level > model.LevelMax {
		return fmt.Errorf("founding_level is %d, and this build has feature level %d", c.Level, model.LevelMax)
	}
	if min(c.TorrentShards, c.MemberShards) < 1 || max(c.TorrentShards, c.MemberShards) > fsm.ShardsMax {
		return fmt.Errorf("torrent_shards and member_shards must be from 1 to %d", fsm.ShardsMax)
	}
	return nil
}

// Layout returns the number of shards.
func (c Cluster) Layout() fsm.Layout {
	return fsm.Layout{TorrentShards: c.TorrentShards, MemberShards: c.MemberShards}
}

// Policy returns the rules that the cluster starts with.
func (c Cluster) Policy() model.Policy {
	policy := model.DefaultPolicy(time.Duration(c.Window).Milliseconds(), time.Duration(c.Interval).Milliseconds())
	policy.CompactHistory, policy.Level = c.CompactHistory, c.Level
	return policy
}
