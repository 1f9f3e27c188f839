package api_test

import (
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/core/canary"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/longtest"
	"github.com/lanternhold/lanternhold/internal/trace"
)

const (
	hauntedBytes                = 1 << 30
	hauntedSeeder, hauntedGhost = 1, 2
)

var hauntedHash = model.InfoHash{0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xfc}

// haunted is a torrent with a seeder, and a leecher that has just been told its canaries.
type haunted struct {
	*testing.T
	site          *apitest.Site
	seeder, ghost model.Announce
	canaries      []netip.AddrPort
	calledAtMs    int64
	// silent stops the leecher's regular announces.
	silent bool
}

func haunt(t *testing.T) *haunted { return hauntSite(t, apitest.Start(t)) }

func hauntSite(t *testing.T, site *apitest.Site) *haunted {
	h, hash := &haunted{T: t, site: site}, hauntedHash
	h.feed(trace.Line{Type: trace.TypeTorrent, Torrent: trace.Torrent{InfoHash: hash, Size: hauntedBytes, PieceLength: 1 << 20}})
	for id := range byte(3) {
		h.feed(trace.Line{Type: trace.TypeMember, Member: trace.Member{ID: model.MemberID(id + 1)}})
		apitest.Call(t, h.site, api.AddHost, api.NewHost{Name: "machine"})
	}
	h.offerPorts()
	h.seeder = model.Announce{Member: hauntedSeeder, InfoHash: hash, PeerID: model.PeerID{1}, Addr: netip.MustParseAddrPort("10.0.0.1:1"), NumWant: 50}
	h.ghost = model.Announce{Member: hauntedGhost, InfoHash: hash, PeerID: model.PeerID{2}, Addr: netip.MustParseAddrPort("10.0.0.2:1"), NumWant: 50, Left: hauntedBytes}
	h.announce(h.seeder, model.EventStarted)
	h.canaries = h.start(h.ghost)
	h.calledAtMs, h.seeder.Uploaded = h.site.Engine.NowMs(), hauntedBytes
	h.pass(10 * 60_000)
	return h
}

func (h *haunted) offerPorts() {
	for id := range byte(3) {
		ports := model.CanaryPorts{Host: model.HostID(id + 1)}
		for port := range uint16(8) {
			ports.Endpoints = append(ports.Endpoints, netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, 0, id + 1}), 7000+port))
		}
		h.feed(trace.Line{Type: trace.TypeCanaryPorts, CanaryPorts: &ports})
	}
}

// start returns the canaries that a new leecher is told.
func (h *haunted) start(leecher model.Announce) (canaries []netip.AddrPort) {
	for entry := range slices.Chunk(h.announce(leecher, model.EventStarted).Peers4, 6) {
		if entry[0] == 198 {
			canaries = append(canaries, netip.AddrPortFrom(netip.AddrFrom4([4]byte(entry)), uint16(entry[4])<<8|uint16(entry[5])))
		}
	}
	return canaries
}

func (h *haunted) check(err error) {
	if h.Helper(); err != nil {
		h.Fatal(err)
	}
}

func (h *haunted) pass(ms int64) { h.check(h.site.Engine.Advance(h.site.Engine.NowMs() + ms)) }

func (h *haunted) feed(line trace.Line) {
	line.AtMs = h.site.Engine.NowMs()
	h.check(h.site.Engine.Feed(&line))
}

func (h *haunted) announce(a model.Announce, event model.Event) (reply model.AnnounceReply) {
	a.Event = event
	h.check(h.site.Engine.Announce(&trace.Line{Type: trace.TypeAnnounce, AtMs: h.site.Engine.NowMs(), Announce: a}, &reply))
	return reply
}

// call is one new connection to each of some endpoints.
func (h *haunted) call(from string, first, last int64, endpoints ...netip.AddrPort) {
	h.calledAtMs++
	for _, endpoint := range endpoints {
		h.feed(trace.Line{Type: trace.TypeSighting, Sighting: &model.Sighting{
			Host: model.HostID(endpoint.Addr().As4()[3]), InfoHash: h.ghost.InfoHash, Endpoint: endpoint, Caller: netip.MustParseAddr(from),
			Period: model.Period{FromMs: h.calledAtMs, ToMs: h.site.Engine.NowMs()}, FirstBytes: first, LastBytes: last,
		}})
	}
}

func (h *haunted) show(first, last int64) { h.call("10.0.0.2", first, last, h.canaries...) }

func (h *haunted) wrongPort() netip.AddrPort {
	return netip.AddrPortFrom(h.canaries[0].Addr(), h.canaries[0].Port()^1)
}

// settle lets the windows pass, and returns the leecher's case and what it has been charged.
func (h *haunted) settle() (k canary.Case, downloaded int64) {
	for range 6 {
		h.pass(apitest.IntervalMs / 2)
		if h.announce(h.seeder, model.EventNone); !h.silent {
			h.announce(h.ghost, model.EventNone)
		}
		h.pass(apitest.IntervalMs / 2)
	}
	if list := apitest.Call(h, h.site, api.HiddenDownloads, api.MemberRef{ID: hauntedGhost}); len(list.Downloads) > 0 {
		k = list.Downloads[0]
	}
	return k, h.totals(hauntedGhost).Downloaded
}

// charge lets the windows pass, and then has staff charge what is open.
func (h *haunted) charge(upTo ...int64) {
	h.settle()
	apitest.Call(h, h.site, api.ChargeHiddenDownloads, api.HiddenDecision{MemberRef: api.MemberRef{ID: hauntedGhost}, Torrents: []model.InfoHash{hauntedHash}, UpTo: upTo, Reason: "r"})
}

func (h *haunted) totals(id model.MemberID) api.Totals {
	return apitest.Call(h, h.site, api.GetMember, api.MemberRef{ID: id}).Totals
}

// The seeder claims a copy in every row, so beside an honest leecher it is an inflater.
// These announces echo no tracker id, so none is proven to follow a piece, and none denies one.
func TestWhatCanariesShowStaff(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const all, half = hauntedBytes, hauntedBytes / 2
	wantCases(t, []hauntedCase{
		{"frozen left", canary.Interrupted, 0, all, func(h *haunted) { h.show(0, all) }},
		{"frozen left and a second connection", canary.Interrupted, 0, all, func(h *haunted) { h.show(0, half); h.show(half, all) }},
		{"a web seed and a lost tracker", canary.Interrupted, 0, all, func(h *haunted) { h.show(0, all); h.silent = true }},
		{"an early stopped", canary.Interrupted, 0, half, func(h *haunted) { h.announce(h.ghost, model.EventStopped); h.show(0, half); h.silent = true }},
		{"a smaller gap", canary.Interrupted, 0, half, func(h *haunted) { h.show(0, all); h.seeder.Uploaded = half }},
		{"one machine sees more", canary.Interrupted, 0, half, func(h *haunted) { h.show(0, half); h.call("10.0.0.2", half, all, h.canaries[0]) }},
		{"a split of the shard", canary.Interrupted, 0, all, func(h *haunted) {
			for before := h.site.Engine.Layout().TorrentGroup(h.ghost.InfoHash); h.site.Engine.Layout().TorrentGroup(h.ghost.InfoHash) == before; {
				h.check(h.site.Engine.Split())
			}
			h.show(0, all)
		}},
		{"no gap", "", 0, 0, func(h *haunted) { h.show(0, all); h.seeder.Uploaded = 0 }},
		{"one machine alone", canary.Unseen, 0, 0, func(h *haunted) { h.call("10.0.0.2", 0, all, h.canaries[0]) }},
		{"an honest download", "", half, 0, func(h *haunted) { h.show(0, half); h.ghost.Downloaded, h.ghost.Left = half, half }},
		{"a web seed", canary.Uncounted, 0, all, func(h *haunted) { h.show(0, all); h.ghost.Left = 0 }},
		{"a recheck", canary.Appeared, 0, all, func(h *haunted) { h.show(0, 0); h.show(all, all); h.ghost.Left = 0 }},
		{"a blocklist, and left admits it", canary.Appeared, 0, all, func(h *haunted) { h.ghost.Left = 0 }},
		{"a blocklist and an honest download", "", all, 0, func(h *haunted) { h.ghost.Downloaded, h.ghost.Left, h.seeder.Uploaded = all, 0, 2*all }},
		{"a recheck and a lost tracker", canary.Interrupted, 0, all, func(h *haunted) { h.show(0, 0); h.show(all, all); h.silent = true }},
		{"a web seed and a crash", canary.Interrupted, 0, half, func(h *haunted) { h.show(0, half); h.silent = true }},
		{"a restart that lost pieces", canary.Interrupted, 0, half, func(h *haunted) { h.show(0, half); h.announce(h.ghost, model.EventStarted) }},
		{"a neighbour that saw the first call", canary.Interrupted, 0, all, func(h *haunted) { h.show(0, 0); h.show(0, all) }},
		{"a neighbour that overtook the first call", canary.SharedAddress, 0, all, func(h *haunted) { h.show(0, all); h.show(0, 0) }},
		{"a neighbour that tried the ports", canary.SharedAddress, 0, all, func(h *haunted) { h.call("10.0.0.2", 0, 0, h.wrongPort()); h.show(0, all) }},
		{"another member at the address", canary.SharedAddress, 0, all, func(h *haunted) {
			other := h.ghost
			other.Member, other.Addr = 3, netip.MustParseAddrPort("10.0.0.2:2")
			h.announce(other, model.EventStarted)
			h.show(0, all)
		}},
		{"an idle seeder at the address", canary.SharedAddress, 0, all, func(h *haunted) { h.seeder.Addr = netip.MustParseAddrPort("10.0.0.2:2"); h.show(0, all) }},
		{"a leaked list", canary.Leaked, 0, all, func(h *haunted) { h.call("10.9.9.9", 0, all, h.canaries...) }},
		{"a stranger that tried the ports", canary.Unseen, 0, 0, func(h *haunted) { h.call("10.9.9.9", 0, all, append(h.canaries, h.wrongPort())...) }},
		{"a tracker that only observes", canary.Interrupted, 0, all, func(h *haunted) {
			apitest.Call(h, h.site, api.ChangePolicy, api.PolicyChange{Enforcement: new(model.EnforceObserve)})
			h.show(0, all)
		}},
		{"a revoked machine", "", 0, 0, func(h *haunted) {
			h.show(0, all)
			apitest.Call(h, h.site, api.RevokeHost, api.HostRevocation{HostRef: api.HostRef{ID: model.HostID(h.canaries[0].Addr().As4()[3])}, Reason: "lies"})
		}},
	})
}

func TestAPieceIsSeenOnceFromAnyAddress(t *testing.T) {
	const all, half = hauntedBytes, hauntedBytes / 2
	wantCases(t, []hauntedCase{
		{"a move and a return", "", all, 0, func(h *haunted) {
			h.show(0, half/2)
			h.call("10.9.9.9", half/2, half, h.canaries...)
			h.show(half, all)
			h.ghost.Downloaded, h.ghost.Left, h.seeder.Uploaded = all, 0, 2*all
		}},
		{"moves between two other addresses", "", all, 0, func(h *haunted) {
			h.call("10.9.9.9", 0, half/2, h.canaries...)
			h.call("10.9.9.8", half/2, half, h.canaries...)
			h.call("10.9.9.9", half, all, h.canaries...)
			h.ghost.Downloaded, h.ghost.Left, h.seeder.Uploaded = all, 0, 2*all
		}},
		{"a leaked list beside an honest download", canary.Leaked, all, all, func(h *haunted) {
			h.show(0, all)
			h.call("10.9.9.9", 0, all, h.canaries...)
			h.ghost.Downloaded, h.ghost.Left, h.seeder.Uploaded = all, 0, 3*all
		}},
	})
}

type hauntedCase struct {
	name             string
	pattern          canary.Pattern
	downloaded, open int64
	play             func(h *haunted)
}

func wantCases(t *testing.T, rows []hauntedCase) {
	for _, row := range rows {
		t.Run(row.name, func(t *testing.T) {
			t.Parallel()
			h := haunt(t)
			row.play(h)
			k, downloaded := h.settle()
			if k.Pattern != row.pattern || downloaded != row.downloaded || k.Open != row.open {
				t.Errorf("charged %d with %+v; want %d, %q and %d open", downloaded, k, row.downloaded, row.pattern, row.open)
			}
			seeder := h.totals(hauntedSeeder)
			if explained := downloaded+k.Open == seeder.Claimed; explained && (seeder.Standing != judge.Good || seeder.Credited < downloaded) {
				t.Errorf("the seeder has %+v", seeder)
			}
		})
	}
}

func TestAChargedDownloadThatIsReportedLaterCountsOnce(t *testing.T) {
	h := haunt(t)
	h.show(0, hauntedBytes)
	h.seeder.Uploaded = 2 * hauntedBytes
	h.charge()
	if _, downloaded := h.settle(); downloaded != hauntedBytes {
		t.Fatalf("charged %d", downloaded)
	}
	h.ghost.Left, h.ghost.Downloaded = 0, hauntedBytes+5
	if k, downloaded := h.settle(); downloaded != hauntedBytes+5 || k.Member != 0 || h.totals(hauntedSeeder).Credited > hauntedBytes*103/100 {
		t.Errorf("charged %d with %+v, and the seeder has %+v", downloaded, k, h.totals(hauntedSeeder))
	}
}

func TestAHiddenFreeleechDownloadCostsNothing(t *testing.T) {
	h := haunt(t)
	h.feed(trace.Line{Type: trace.TypeTorrent, Torrent: trace.Torrent{InfoHash: hauntedHash, Size: hauntedBytes, PieceLength: 1 << 20, Freeleech: true}})
	h.announce(h.ghost, model.EventNone)
	h.show(0, hauntedBytes)
	h.charge()
	if _, downloaded := h.settle(); downloaded != hauntedBytes || h.totals(hauntedGhost).Charged != 0 {
		t.Errorf("the leecher has %+v", h.totals(hauntedGhost))
	}
}

func TestStaffChargeAHiddenDownload(t *testing.T) {
	h, decision := haunt(t), api.HiddenDecision{MemberRef: api.MemberRef{ID: hauntedGhost}, Torrents: []model.InfoHash{hauntedHash}, Reason: "no web seed"}
	h.call("10.9.9.9", 0, hauntedBytes, h.canaries...)
	h.settle()
	ghosts, cases := apitest.Call(t, h.site, api.ListGhosts, api.GhostListing{}), apitest.Call(t, h.site, api.ListCases, api.CaseListing{})
	if !slices.Equal(ghosts.Ghosts, []canary.Ghost{{Member: hauntedGhost, Leaked: 1, Open: hauntedBytes}}) || len(cases.Cases) != 1 || cases.Cases[0].ID != hauntedGhost {
		t.Errorf("staff see %+v and %+v", ghosts, cases)
	}
	for range 2 {
		apitest.Call(t, h.site, api.ChargeHiddenDownloads, decision)
	}
	if k, downloaded := h.settle(); downloaded != hauntedBytes || k.Open != 0 || h.totals(hauntedSeeder).Credited != hauntedBytes {
		t.Errorf("charged %d with %+v, and the seeder has %+v", downloaded, k, h.totals(hauntedSeeder))
	}
	if _, err := api.ChargeHiddenDownloads.Call(t.Context(), h.site.Client, &decision); client.StatusOf(err) != http.StatusConflict {
		t.Errorf("a charge with nothing open: %v", err)
	}
	var charged int64
	shard := uint16(h.site.Engine.Layout().TorrentGroup(h.ghost.InfoHash).Index())
	for replayed, err := range api.ReplayWindows(t.Context(), h.site.Client, api.WindowsRequest{Shard: shard}) {
		h.check(err)
		h.check(replayed.Difference)
		for _, match := range replayed.Result.Matches {
			charged += match.Charged
		}
	}
	if charged != hauntedBytes {
		t.Errorf("the replay charges %d", charged)
	}
}

func TestADismissedDownloadIsNeverCharged(t *testing.T) {
	h, decision := haunt(t), api.HiddenDecision{MemberRef: api.MemberRef{ID: hauntedGhost}, Torrents: []model.InfoHash{hauntedHash}, Reason: "a web seed"}
	h.show(0, hauntedBytes)
	h.ghost.Left = 0
	h.settle()
	apitest.Call(t, h.site, api.ChargeHiddenDownloads, decision)
	apitest.Call(t, h.site, api.DismissHiddenDownloads, decision)
	if k, downloaded := h.settle(); downloaded != 0 || !k.Dismissed || apitest.Call(t, h.site, api.ListGhosts, api.GhostListing{}).Count != 0 {
		t.Errorf("charged %d with %+v", downloaded, k)
	}
}

func TestAMachineCannotOfferAnothersAddressAsACanary(t *testing.T) {
	site := apitest.Start(t)
	machine := site.ClientOf(t, apitest.Call(t, site, api.AddHost, api.NewHost{Name: "machine"}).Token)
	err := machine.JSON(t.Context(), http.MethodPut, "/v1/witness/canaries", map[string]any{"endpoints": []string{"192.0.2.1:80"}}, nil)
	if client.StatusOf(err) != http.StatusBadRequest {
		t.Errorf("got %v", err)
	}
}

func TestAChargeWhoseNodeDiesIsMadeAndLoggedOnceByItsRetry(t *testing.T) {
	charge := write{"POST /v1/members/2/hidden-downloads/charge", `{"reason":"r","torrents":["` + hauntedHash.String() + `"]}`}
	for before, stopped := 0, true; stopped; before++ {
		h := haunt(t)
		h.call("10.9.9.9", 0, hauntedBytes/2, h.canaries...)
		h.settle()
		config := h.site.Service.Config
		dying := &stopping{Cluster: config.Cluster, stage: new(stage), before: before, meanwhile: func() bool { return false }}
		config.Cluster = dying
		charge.sendTo(api.New(config).Server(http.NotFoundHandler()).Handler)
		stopped = dying.stopped
		for range 2 {
			got := charge.sendTo(h.site.Service.Server(http.NotFoundHandler()).Handler)
			_, downloaded := h.settle()
			if log := apitest.Call(t, h.site, api.AuditLog, api.LogListing{}); got.status != http.StatusOK || downloaded != hauntedBytes/2 || log.Length != 3+1 {
				t.Fatalf("stopped after %d calls: %+v, charged %d, logged %+v", before, got, downloaded, log)
			}
		}
	}
}

func TestAChargeTakesNoMoreThanStaffWereShown(t *testing.T) {
	const shown = hauntedBytes / 4
	h := haunt(t)
	h.show(0, hauntedBytes)
	h.charge(shown)
	k, downloaded := h.settle()
	log := apitest.Call(t, h.site, api.AuditLog, api.LogListing{})
	if downloaded != shown || k.Open != hauntedBytes-shown || k.Ordered || !strings.Contains(log.Entries[len(log.Entries)-1].Detail, `"bytes":268435456`) {
		t.Errorf("charged %d with %+v, and logged %+v", downloaded, k, log.Entries)
	}
}

func TestALateAttemptAtAChargeLeavesAGrownCaseAlone(t *testing.T) {
	h, charge := haunt(t), write{"POST /v1/members/2/hidden-downloads/charge", `{"reason":"r","torrents":["` + hauntedHash.String() + `"]}`}
	for _, seen := range []int64{hauntedBytes / 2, hauntedBytes} {
		h.show(seen-hauntedBytes/2, seen)
		h.settle()
		got := charge.sendTo(h.site.Service.Server(http.NotFoundHandler()).Handler)
		if k, downloaded := h.settle(); got.status != http.StatusOK || downloaded != hauntedBytes/2 || k.Total() != seen {
			t.Fatalf("with %d seen: %+v, and %d charged with %+v", seen, got, downloaded, k)
		}
	}
}

// The member reports the ordered bytes before the window charges them, and crashes later.
func TestAnOrderChargesNoLaterDownload(t *testing.T) {
	h := haunt(t)
	h.show(0, hauntedBytes/2)
	h.charge()
	h.ghost.Downloaded, h.ghost.Left = hauntedBytes/2, hauntedBytes/2
	h.announce(h.ghost, model.EventNone)
	h.show(hauntedBytes/2, hauntedBytes)
	if k, downloaded := h.settle(); downloaded != hauntedBytes/2 {
		t.Errorf("billed %d with %+v", downloaded, k)
	}
}

func TestAChargeLeavesTheNextRunsDownloadAlone(t *testing.T) {
	const half = hauntedBytes / 2
	for _, lacks := range []int64{half, hauntedBytes} { // the crash has kept the pieces, or lost them
		h := haunt(t)
		h.show(0, half)
		h.seeder.Uploaded, h.silent = half, true
		h.charge()
		h.settle()
		h.ghost.PeerID[1], h.ghost.Left = 1, lacks
		h.announce(h.ghost, model.EventStarted)
		h.pass(60_000)
		h.ghost.Downloaded, h.ghost.Left, h.seeder.Uploaded, h.silent = lacks, 0, half+lacks, false
		if k, downloaded := h.settle(); downloaded != half+lacks || k.Open != 0 {
			t.Errorf("after a second run of %d bytes, %d are billed with %+v", lacks, downloaded, k)
		}
	}
}

// A web seed brings the other half, which lowers left and is missing from downloaded.
func TestARunThatReportsItsChargedBytesBesideAWebSeedPaysOnce(t *testing.T) {
	h := haunt(t)
	h.show(0, hauntedBytes/2)
	h.charge()
	h.settle()
	h.ghost.Downloaded, h.ghost.Left = hauntedBytes/2, 0
	if k, downloaded := h.settle(); downloaded != hauntedBytes/2 {
		t.Errorf("billed %d with %+v", downloaded, k)
	}
}
