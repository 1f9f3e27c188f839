package nexusphp

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/bridge"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func folderWith(t *testing.T, files map[string]string) string {
	folder := t.TempDir()
	for name, text := range files {
		path := filepath.Join(folder, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return folder
}

func TestTheEnvFileIsReadAsTheSiteReadsIt(t *testing.T) {
	env := parseEnv("# A=1\r\nA = \"x=y #z\" \r\nB=null\nC=\nD=''\n\nE='it's'")
	maps.DeleteFunc(env, func(name, _ string) bool { return len(name) != 1 })
	if want := map[string]string{"A": "x=y #z", "C": "", "D": "", "E": "it's"}; !maps.Equal(env, want) {
		t.Errorf("got %q", env)
	}
	site, err := Open(folderWith(t, map[string]string{".env": ""}), "unix:///nowhere", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer site.Close()
	if site.wall(0) != "1970-01-01 08:00:00" {
		t.Errorf("by default the epoch is written as %s", site.wall(0))
	}
}

func TestBadSettingsAreNamedWithoutAPassword(t *testing.T) {
	for _, c := range []struct{ env, url, want string }{
		{"TIMEZONE=Mars", "", "TIMEZONE"}, {"REDIS_DB=x", "", "REDIS_DB"}, {"", "redis://:hush@ bad", "redis: must be"},
	} {
		if _, err := Open(folderWith(t, map[string]string{".env": c.env}), c.url, nil); !strings.Contains(fmt.Sprint(err), c.want) || strings.Contains(err.Error(), "hush") {
			t.Errorf("%+v gives %v", c, err)
		}
	}
}

func TestAFamilysPrefixAllowsEveryPeerIDThatItsPatternDoes(t *testing.T) {
	for pattern, want := range map[string]string{
		`/^-qB4([0-9])([0-9])/`: "-qB4", `#^-lt([0-9A-Z]){4}-#`: "-lt", `/^-(TR|DE)3/`: "-", `/^A2\-1?/`: "A2-", ``: "-UT",
		`/-TR4/`: "", `/^tr/i`: "", `/^-TR|^-DE/`: "", `/^-(?=TR)/`: "", `/`: "",
	} {
		if got := new(family{peerPattern: pattern, lowestPeerID: "-UT355W-", agentPattern: "/^uTorrent/"}).prefix(); got != want {
			t.Errorf("%s gives %q, and not %q", pattern, got, want)
		}
	}
	byAgent := []family{{lowestPeerID: "-UT355W-", agentPattern: "/^uTorrent/"}, {lowestPeerID: "-TR4000-"}}
	if allowed, _ := prefixesOf(byAgent[:1]); !slices.Equal(allowed, []string{"-UE", "-UM", "-UT", "-UW"}) {
		t.Errorf("a family that goes by the agent allows %q", allowed)
	}
	if allowed, _ := prefixesOf(byAgent); len(allowed) > 0 {
		t.Errorf("a family without any pattern allows only %q", allowed)
	}
	families := []family{{id: 1, peerPattern: "/^-TR4/", agentPattern: "/^Transmission/"}, {id: 2, peerPattern: "/^-TR4/"}, {id: 3, name: "any", agentPattern: "/^x/i"}}
	if allowed, _ := prefixesOf(families[:2]); !slices.Equal(allowed, []string{"-TR4"}) {
		t.Errorf("the list is %q", allowed)
	}
	if allowed, without := prefixesOf(families); len(allowed) > 0 || !slices.Equal(without, []string{"any"}) {
		t.Errorf("the list is %q, without %q", allowed, without)
	}
	for client, want := range map[[2]string]int{{"-TR4", "Transmission/4"}: 1, {"-TR4", "X"}: 2, {"-DE2", "X"}: 3, {"-DE2", "Deluge"}: 0} {
		peer := bridge.PeerChange{PeerID: model.PeerID([]byte(fmt.Sprintf("%-20s", client[0]))), UserAgent: client[1]}
		if got := newRecognizer(families).familyOf(&peer); got != want {
			t.Errorf("%q is of family %d, and not %d", client, got, want)
		}
	}
}

func TestPluginsAreRefusedIfTheyHookAnnouncesOrCannotBeRead(t *testing.T) {
	list := "<?php return array (\n  'laravel/tinker' => \n  array (\n    0 => 'Laravel\\\\Tinker\\\\Provider',\n  ),\n"
	for _, name := range []string{"harmless", "hooking", "encoded", "missing", "ignored"} {
		list += "  'np/" + name + "' => \n  array (\n    'providers' => \n    array (\n      0 => 'NexusPlugin\\\\X\\\\XServiceProvider',\n    ),\n  ),\n"
	}
	refusals, err := reviewPlugins(folderWith(t, map[string]string{
		"bootstrap/cache/packages.php":           list,
		"vendor/np/harmless/src/XRepository.php": "<?php public function boot() { add_action('nexus_footer', 'f'); }",
		"vendor/np/hooking/src/XRepository.php":  `<?php public function boot() { add_action("announced", 'f'); }`,
		"vendor/np/encoded/src/XRepository.php":  "<?php extension_loaded('loader') or die(); ?>\x00\x01",
	}), []string{"np/ignored"})
	wants := []string{"np/hooking hooks announces (announced)", "np/encoded may hook", "np/missing may hook"}
	if err != nil || !slices.EqualFunc(refusals, wants, strings.Contains) {
		t.Errorf("got %q, %v", refusals, err)
	}
}

func TestSlotsFollowTheRatioFromTenGiB(t *testing.T) {
	const gib = 1 << 30
	for totals, want := range map[[2]float64]int{{0, 10}: -1, {0, 0}: -1, {49, 100}: 1, {50, 100}: 2, {79, 100}: 3, {94, 100}: 4, {95, 100}: -1} {
		if got := slotsFor(totals[0]*gib, totals[1]*gib); got != want {
			t.Errorf("%v GiB give %d slots, and not %d", totals, got, want)
		}
	}
}
