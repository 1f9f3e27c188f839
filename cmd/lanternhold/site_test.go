package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
)

// runAgainst runs a command line in this process, and returns its output and error as one text.
func runAgainst(t *testing.T, site *apitest.Site, line string) string {
	t.Helper()
	parser := kong.Must(&apiCommands{}, parserOptions(t.Context())...)
	parsed, err := parser.Parse(append(strings.Fields(line), "--api", site.URL, "--token", apitest.Token))
	if err != nil {
		t.Fatalf("%s: %v", line, err)
	}
	capture, err := os.Create(filepath.Join(t.TempDir(), "stdout"))
	if err != nil {
		t.Fatal(err)
	}
	defer capture.Close()
	stdout := os.Stdout
	os.Stdout = capture
	outcome := parsed.Run()
	os.Stdout = stdout
	printed, err := os.ReadFile(capture.Name())
	if err != nil {
		t.Fatal(err)
	}
	if outcome != nil {
		printed = append(printed, " error: "+outcome.Error()...)
	}
	return strings.Join(strings.Fields(string(printed)), " ")
}

func TestEverySiteAndStaffCommand(t *testing.T) {
	site, hash := apitest.Start(t), strings.Repeat("ab", 20)
	lines := filepath.Join(t.TempDir(), "site.jsonl")
	if err := os.WriteFile(lines, []byte(`{"type":"torrent","info_hash":"`+hash+`","size":9,"piece_length":9}`), 0o600); err != nil {
		t.Fatal(err)
	}
	addresses := filepath.Join(t.TempDir(), "addresses.csv")
	if err := os.WriteFile(addresses, []byte("\uFEFF7,192.0.2.2\r\n\n7\t2001:db8::1\n8 192.0.2.3\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	var script []string
	for _, step := range [][2]string{
		{"import " + lines, "torrents: 1"},
		{"member set 7 --passkey " + strings.Repeat("k", 32) + " --can-leech=false --up-percent 0", "up_percent: 0 down_percent: 100 can_leech: false"},
		{"member show 7 --json", `"standing":"good"`}, {"member show 8", "error: unknown member 8"}, {"member list", "7 0 100 false"},
		{"member verdicts 7 --after 3", "verdicts: -"}, {"member entries 7", "entries: -"}, {"member snatches 7", "snatches: -"}, {"member peers 7", "peers: -"},
		{"member grant-freeleech 7 " + hash, "ok: true"}, {"member remove-freeleech 7 " + hash, "ok: true"},
		{"member audit 7", "ok: true"}, {"cases orders", "orders: id member"}, {"cases list", "open: 0"}, {"cases show 7", "in no case"},
		{"cases circles", "count: 0"}, {"cases --referred", "referred: 0"},
		{"ghosts list", "count: 0"}, {"ghosts show 7", "downloads: -"},
		{"ghosts charge 7 --reason r --torrents " + hash, "no such open hidden download"}, {"ghosts dismiss 7 --reason r", "at least one open"},
		{"member dismiss 7 --reason r1", "member: 7"}, {"member pardon 7 --reason r2", "member: 7"}, {"member ban 7 --reason r3", "not convicted"},
		{"member evidence 7", "operator r2"}, {"member export 7", "pardon"}, {"member replay 7", "differences: 0"}, {"feed", "members: member"},
		{"member holds 7", "partial"},
		{"member held 7", "held: 0"}, {"member held-link 7 --expires-in 2d", "path: /held/"},
		{"held --standing good", "count: 0"}, {"held list --after 9.7", "members: -"}, {"held seeding", "total: 0"},
		{"held preview --members 7 --torrents " + hash + " --codes own_transfer,not_backed", "seen: r"}, {"held preview", "awarded: 0"},
		{"held release --seen r --reason r", "seen: is not from a preview"},
		{"cases note 7 Hello", "ok: true"}, {"cases assign 7 --owner operator", "ok: true"}, {"cases notes 7", "owner: operator"},
		{"cases remove-note 7 1", "ok: true"}, {"cases assign 7 --owner=", "ok: true"}, {"peers busiest --minutes 5", "requests: 0"},
		{"policy word --banned Appeal", "banned: Appeal"}, {"policy word --disabled dead", "clean-up tools"}, {"policy wording", "banned: Appeal"},
		{"member find 7", "7"},
		{"member trace 7", "ok: true"}, {"member announces 7", "traced: true"}, {"member untrace 7", "ok: true"}, {"member announces 7", "traced: false"},
		{"peers find 192.0.2.0/24", "peers: -"}, {"peers ban 192.0.2.9/24 --reason r5", "id: 1"}, {"peers bans", "192.0.2.0/24 r5"},
		{"peers unban 1 --reason r6", "ok: true"}, {"peers unban 1", "there is no ban 1"},
		{"member confirm-address 7 192.0.2.1", "ok: true"}, {"member confirm-addresses " + addresses, "confirmed: 2 skipped: 1"},
		{"member confirm-addresses " + lines, "line 1: must be"}, {"member withdraw-address 7 192.0.2.2", "ok: true"}, {"member evidence 7", "confirmed=2"},
		{"member withdraw-addresses 7", "ok: true"}, {"member evidence 7", "confirmed=0"},
		{"member correct 7 --upload=-9 --reason r4", "upload_removed: 9"}, {"import --dry-run " + lines, "torrents: added=0 changed=0"},
		{"member erase 7", "ok: true"},
		{"torrent set " + hash + " --freeleech", "freeleech: true"}, {"torrent show " + hash, "seeders: 0"}, {"torrent list", hash},
		{"torrent peers " + hash, "peers: -"}, {"torrent swarm " + hash, "windows: -"}, {"torrent watch " + hash, "upload its file first"},
		{"torrent snatchers " + hash + " --after 3", "snatchers: -"}, {"member seeding 7 --info-hash " + hash, "torrents: -"},
		{"member storage 7", "storage: untested"},
		{"member torrents 7", "transfer_feed"},
		{"torrent delete " + hash + " --reason dupe", "ok: true"},
		{"policy site --moving-in --clients=-qB5,-TR4", "moving_in: true up_percent: 100 down_percent: 100 clients: -qB5, -TR4"},
		{"policy site --clients=\uFEFF-qB4", "clients: -qB4"},
		{"policy site --moving-in=false --clients=", "moving_in: false up_percent: 100 down_percent: 100 clients: - "},
		{"policy set --enforcement hold", "enforcement: hold"}, {"policy pause", "convictions_paused: true"},
		{"policy resume", "convictions_paused: false"}, {"policy show", "enforcement: hold"},
		{"witness-machine add rack", "token: lh_witness_"}, {"witness-machine preview 1", "convictions_undone: 0"},
		{"witness-machine cap 1 --budget-mbit 8 --monthly-gb 0.5 --json", `"bytes_per_sec":1000000,"month_bytes_max":500000000`},
		{"witness-machine cap 1 --budget-mbit NaN", "must be from 1"}, {"witness-machine cap 1", "give a mode or a cap"},
		{"witness-machine pause 1", "mode: pause"}, {"witness-machine drain 1", "mode: drain"}, {"witness-machine resume 1", "mode: run"},
		{"witness-machine rotate 1", "token: lh_witness_"}, {"witness-machine retire 1", "ok: true"}, {"witness-machine spend --days 2", "budget_bytes:"},
		{"witness-machine revoke 1 --reason stolen", "name: rack"}, {"witness-machine list", "rack revoked"},
		{"access add-staff ada --role viewer", "lh_staff_"}, {"access staff", "ada viewer"}, {"access remove-staff ada", "ok: true"},
		{"access add-token site --scopes read,feed", "lh_site_"}, {"access tokens", "site feed, read"}, {"access remove-token site", "ok: true"},
		{"access log --last 1", "tokens.delete"},
		{"access add-token brief --scopes read --expires-in 2d", "expires_at: 2027-01-17"},
		{"access rotate-operator-token", "lh_operator_"}, {"access end-rotation --abandon", "ok: true"},
		{"change show 0123456789abcdef", "no changes under the id 0123456789abcdef"}, {"change undo 0123456789abcdef", "no changes"},
		{"change reprice --from 2027-01-01T00:00:00Z --to 2027-01-02T00:00:00Z --dry-run", "members: 0"},
		{"front-end add edge", "lh_frontend_"}, {"front-end list", "edge"}, {"front-end revoke edge", "everywhere:"}, {"front-end list", "front_ends: -"},
		{"webhook add chat --url http://127.0.0.1:1/a --format slack", "secret: whsec_"}, {"webhook list", "chat 127.0.0.1:1 slack"},
		{"webhook test chat", "ok: true"}, {"webhook remove chat", "ok: true"},
		{"cluster status", "is fully replicated, and it can lose a node. It keeps 3 replicas of each shard, and can NOT lose a zone. The nodes have no zones. node address"}, {"cluster status --json", `"fully_replicated":true`},
		{"cluster stats", "members: 0 registered_torrents: 0"}, {"cluster vouch", "ok: true"},
		{"report", "No announce has arrived."}, {"report --page report.txt", "must end in .html"},
		{"replay --all", "error: nothing was checked"},
	} {
		if got := runAgainst(t, site, step[0]); !strings.Contains(got, step[1]) {
			t.Errorf("%s: want %q in:\n%s", step[0], step[1], got)
		}
		script = append(script, step[0]+" ")
	}
	requireEveryCommandIn(t, script)
}

func requireEveryCommandIn(t *testing.T, script []string) {
	wantEveryCommandIn(t, script)
}

func wantEveryCommandIn(t *testing.T, script []string) {
	t.Helper()
	// This needs verdicts, and runs with the trials of policies.
	script = append(script, "verdicts ")
	// These need a real roster.
	script = append(script, "cluster add ", "cluster drain ", "cluster remove ", "cluster replicas ", "cluster split ")
	// These need a database, and run against MariaDB in package endtoend.
	script = append(script, "bridge gazelle ", "bridge unit3d ", "bridge nexusphp ", "bridge approve ", "bridge leave ")
	for _, command := range kong.Must(&apiCommands{}).Model.Leaves(false) {
		if !strings.Contains(strings.Join(script, ""), command.Path()+" ") {
			t.Errorf("%s is not tested", command.Path())
		}
	}
}

func TestStatusPutsTheRepairFirst(t *testing.T) {
	site := apitest.Start(t)
	site.CutOff.Store(true)
	got := runAgainst(t, site, "cluster status")
	head, tables, _ := strings.Cut(got, "node address state")
	if !strings.Contains(head, "are NOT acknowledged") || !strings.Contains(head, "lanternhold cluster vouch") || !strings.Contains(tables, "directory none") {
		t.Errorf("got %s", got)
	}
}

func TestStatusWarnsOfMachinesThatShareAnAddress(t *testing.T) {
	const poll = `{"witnesses":[{"name":"w","addr":"198.51.100.1:1"}],"bytes_per_sec":9,"status":{"process":"a"}}`
	site := apitest.Start(t)
	for _, name := range []string{"left", "right"} {
		machine := site.ClientOf(t, apitest.Call(t, site, api.AddHost, api.NewHost{Name: name}).Token)
		if _, err := machine.Do(t.Context(), "POST", "/v1/witness/tasks", "application/json", []byte(poll)); err != nil {
			t.Fatal(err)
		}
	}
	if got := runAgainst(t, site, "cluster status"); !strings.Contains(got, "Witness machine 2 has the problem shared_address") {
		t.Errorf("got %s", got)
	}
}
