//go:build debian && linux

package clients

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"
)

// program turns a member's settings into the command that runs its client. Apart
// from the address, the uplink cap and the pace of announces, it keeps the defaults.
type program struct {
	name    string
	command func(t *testing.T, m *member) []string
	// overheadPerBlock is what it adds to its count for each block that it sends.
	overheadPerBlock int64
	hasUTP           bool
}

var (
	libtorrent   = program{name: "libtorrent", command: libtorrentCommand, hasUTP: true}
	transmission = program{name: "Transmission", command: transmissionCommand, overheadPerBlock: 13, hasUTP: true}
	aria2        = program{name: "aria2", command: aria2Command}
	rtorrent     = program{name: "rTorrent", command: rtorrentCommand}

	programs = []program{libtorrent, transmission, aria2, rtorrent}
)

func libtorrentCommand(_ *testing.T, m *member) []string {
	return []string{
		"/usr/bin/python3", "testdata/run_libtorrent.py", m.addr.Addr().String(), strconv.Itoa(int(m.addr.Port())),
		strconv.FormatInt(m.uplinkKiB<<10, 10), m.path("watch"), m.path("data"),
	}
}

func transmissionCommand(t *testing.T, m *member) []string {
	settings, err := json.Marshal(map[string]any{
		"bind-address-ipv4": m.addr.Addr(), "bind-address-ipv6": "::1", "peer-port": m.addr.Port(), "rpc-enabled": false,
		"dht-enabled": false, "lpd-enabled": false, "port-forwarding-enabled": false,
		"download-dir": m.path("data"), "watch-dir": m.path("watch"), "watch-dir-enabled": true, "download-queue-enabled": false,
		"speed-limit-up": m.uplinkKiB, "speed-limit-up-enabled": true,
	})
	must(t, err)
	must(t, os.WriteFile(m.path("state", "settings.json"), settings, 0o600))
	return []string{"transmission-daemon", "--foreground", "--config-dir", m.path("state")}
}

func aria2Command(t *testing.T, m *member) []string {
	files, err := filepath.Glob(m.path("watch", "*.torrent"))
	must(t, err)
	return append([]string{
		"aria2c", "--no-conf", "--interface=" + m.addr.Addr().String(), fmt.Sprintf("--listen-port=%d", m.addr.Port()),
		"--enable-dht=false", "--disable-ipv6", "--dir=" + m.path("data"), "--check-integrity", "--seed-ratio=0",
		"--max-concurrent-downloads=100", fmt.Sprintf("--max-overall-upload-limit=%dK", m.uplinkKiB), "--show-console-readout=false", "--summary-interval=0",
	}, files...)
}

func rtorrentCommand(t *testing.T, m *member) []string {
	// It waits five minutes or more between announces unless they are forced.
	settings := fmt.Sprintf(`system.daemon.set = true
session.path.set = %[1]s
directory.default.set = %[2]s
network.bind_address.set = %[4]s
network.port_range.set = %[5]d-%[5]d
dht.mode.set = disable
throttle.global_up.max_rate.set_kb = %[6]d
schedule2 = watch, 0, 1, "load.start=%[3]s/*.torrent"
schedule2 = announce, %[7]d, %[7]d, "d.multicall2=started,d.tracker_announce="
`, m.path("state"), m.path("data"), m.path("watch"), m.addr.Addr(), m.addr.Port(), m.uplinkKiB, int(m.site.interval.Seconds()))
	must(t, os.WriteFile(m.path("rtorrent.rc"), []byte(settings), 0o600))
	return []string{"rtorrent", "-n", "-o", "import=" + m.path("rtorrent.rc")}
}
