package witness

import (
	"crypto/sha256"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

func TestDialable(t *testing.T) {
	for _, test := range []struct {
		from, to string
		want     bool
	}{
		{"192.0.2.1", "198.51.100.7:6881", true},
		{"192.0.2.1", "10.1.2.3:443", true},
		{"2001:db8::1", "[2001:db8::2]:6881", true},
		{"127.0.0.2", "127.0.0.1:6881", true},
		{"192.0.2.1", "127.0.0.1:6881", false},
		{"192.0.2.1", "169.254.0.9:80", false},
		{"192.0.2.1", "224.0.0.1:6881", false},
		{"192.0.2.1", "255.255.255.255:6881", false},
		{"127.0.0.2", "0.0.0.0:6881", false},
		{"192.0.2.1", "198.51.100.7:0", false},
		{"192.0.2.1", "[2001:db8::2]:6881", false},
		{"2001:db8::1", "[fe80::1]:6881", false},
	} {
		if got := dialable(netip.MustParseAddr(test.from), netip.MustParseAddrPort(test.to)); got != test.want {
			t.Errorf("from %s to %s: got %t", test.from, test.to, got)
		}
	}
}

func TestAClosedAuditIsShownOnlyToItsMembersHosts(t *testing.T) {
	for _, test := range []struct {
		member, caller string
		want           bool
	}{
		{"198.51.100.7:1", "198.51.100.7", true},
		{"198.51.100.7:1", "198.51.100.8", false},
		{"198.51.100.7:1", "10.0.0.1", false},
		{"10.0.0.1:1", "10.0.1.2", true},
		{"10.0.0.1:1", "198.51.100.7", false},
		{"[2001:db8:0:1::2]:1", "2001:db8:0:1::3", true},
		{"[2001:db8:0:1::2]:1", "2001:db8:0:2::2", false},
	} {
		closed := &task{Task: model.Task{Assignment: model.Assignment{Kind: model.AuditClosed}}, listener: new(listener)}
		s := newSession(new(Host), closed, &wire.Torrent{Size: 1, PieceLength: 1}, 0)
		s.learn(&model.Task{Dial: []netip.AddrPort{netip.MustParseAddrPort(test.member)}}) // the session never runs, so dials nobody
		p := &listener{sessions: map[model.InfoHash]*session{{}: s}}
		if got := len(p.swarms(netip.MustParseAddr(test.caller))) > 0; got != test.want {
			t.Errorf("%+v: got %t", test, got)
		}
	}
}

func TestARotatedTokenFindsTheSameSpool(t *testing.T) {
	first := spoolName("lh_witness_FIRST")
	if got := spoolName("lh_witness_SECOND." + first); got != first {
		t.Errorf("the spool is %q, and was %q", got, first)
	}
	if got := spoolName("lh_witness_X./../../../../etc"); strings.Contains(got, "/") {
		t.Errorf("the spool is %q", got)
	}
}

func TestSpaceAroundATokenKeepsItsSpool(t *testing.T) {
	t.Setenv("STATE_DIRECTORY", t.TempDir())
	const clean = "lh_witness_FIRST"
	untrimmed := filepath.Join(os.Getenv("STATE_DIRECTORY"), "witness-"+model.SpoolName(sha256.Sum256([]byte(clean+"\r"))))
	if err := os.MkdirAll(filepath.Join(untrimmed, "reports"), 0o700); err != nil {
		t.Fatal(err)
	}
	for _, token := range []string{clean + "\r", clean, "lh_witness_SECOND." + spoolName(clean) + "\r"} {
		dir, err := defaultSpoolDir(token)
		if _, missing := os.Stat(filepath.Join(dir, "reports")); err != nil || missing != nil {
			t.Errorf("%q: %v, %v", token, err, missing)
		}
	}
}

func TestOnlyAnInvitationHearsUTPFromAFewUnnamedHosts(t *testing.T) {
	for invites, want := range map[bool]int{false: 0, true: guestsMax} {
		audit := &task{Task: model.Task{Assignment: model.Assignment{Kind: model.AuditServing, Member: 7}}, listener: new(listener), invites: invites}
		s, member := newSession(new(Host), audit, &wire.Torrent{Size: 1, PieceLength: 1}, 0), netip.MustParseAddrPort("203.0.113.1:1")
		s.learn(&model.Task{Dial: []netip.AddrPort{member}}) // the session never runs, so dials nobody
		p, heard := &listener{sessions: map[model.InfoHash]*session{{}: s}}, 0
		for n := range byte(100) {
			if caller := netip.AddrFrom4([4]byte{198, 51, 100, n}); p.expects(caller) {
				heard++
			}
		}
		if heard != want || !p.expects(member.Addr()) {
			t.Errorf("it hears %d of 100 hosts, want %d and the member", heard, want)
		}
	}
}
