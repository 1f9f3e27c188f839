package api

import (
	"net/http"

	"github.com/lanternhold/lanternhold/internal/api/rest"
)

type profileRequest struct {
	Profile string `path:"profile"`
	Seconds uint8  `query:"seconds"`
	Debug   uint8  `query:"debug"`
	GC      uint8  `query:"gc"`
}

// ConfirmBackup follows a backup that was fetched with ?confirm.
var ConfirmBackup = operation("backup.confirm", "POST /v1/backup/stored", ScopeBackup, "Tell the metrics that a backup has been verified and stored.",
	func(c call, _ *None) (Done, error) {
		if c.NoteBackup != nil {
			c.NoteBackup()
		}
		return done(nil)
	})

// endpoints lists everything that the API port serves.
func endpoints() []endpoint {
	all := []endpoint{
		SetWriter, Import, Feed, PeerChanges, EndRestoredPeers, Search, LookupPasskey, ListFreeleech, ChangeFreeleech,
		ListMembers, GetMember, ChangeMember, EraseMember, Verdicts, Entries, Snatches, MemberSeeding, MemberTorrents, MemberPeers, GrantFreeleech, RemoveFreeleech,
		ConfirmAddress, WithdrawAddress, WithdrawAddresses, ConfirmAddresses,
		MemberAnnounces, TraceMember, SearchPeers, ListNetworkBans, AddNetworkBan, LiftNetworkBan,
		ListTorrents, GetTorrent, PutTorrent, ChangeTorrent, DeleteTorrent, TorrentPeers, Snatchers,
		GetStorageAudits, RecordedDraws, witnessStorage,
		GetRules, ChangeSettings, ChangePolicy, TryPolicy, ExportVerdicts, PauseConvictions,
		ListCases, GetCase, ListCircles, GetEvidence, Holds, ExportMember, ReplayMember, GetSwarm,
		HeldStatement, HeldLink, ListHeld, ListUnprovenSeeding, PreviewRelease, ReleaseHeld, GetWording, ChangeWording,
		GetTraffic, ListNotes, AddNote, RemoveNote, AssignCase,
		Pardon, Dismiss, Ban, OrderAudit, OrderWatch, ListOrders,
		ListHosts, AddHost, PreviewRevocation, RevokeHost, RotateHostToken, RetireHost, ControlHost, GetSpend,
		witnessEvents, witnessTasks, witnessTorrent,
		offerCanaries, canaryTorrents, recordSightings, ListGhosts, HiddenDownloads, ChargeHiddenDownloads, DismissHiddenDownloads,
		ListStaff, PutStaff, DeleteStaff, ListTokens, PutToken, DeleteToken, AuditLog,
		PreviewImport, ListChanges, Undo, Correct, Reprice, RotateOperatorToken, EndRotation, ListWebhooks, PutWebhook, DeleteWebhook, TryWebhook,
		ListFrontEnds, PutFrontEnd, RevokeFrontEnd, GetUpkeep, NoteBridge, GetReport,
		GetCluster, GetStats, Vouch, AddNode, DrainNode, RemoveNode, SetReplicas, SplitShards, RecordedWindows, RecordedHistory, RecordedRetention,

		ConfirmBackup, backupLog, backupSnapshot, backupHistory,
		operation("backup", "GET /v1/backup", ScopeBackup,
			"Stream a consistent backup of the whole cluster. With ?confirm, the metrics count it only after POST /v1/backup/stored.",
			func(c call, _ *None) (http.Handler, error) {
				c.act = newAct(c.who.Name, "backup", "/v1/backup", "")
				return c.Backup, c.note()
			}, replies(typeBinary)),
		operation("metrics", "GET /metrics", ScopeMetrics, "This node's metrics, for Prometheus.",
			func(c call, _ *None) (http.Handler, error) { return c.metricsFor(c.who), nil }, offline, replies("text/plain")),
		operation("profiles", "GET /debug/pprof/{profile}", ScopeAdmin, "One of this node's Go profiles, such as heap or profile.",
			func(c call, _ *profileRequest) (http.Handler, error) { return c.Profiles, nil }, offline, replies(typeBinary)),
		operation("health.live", "GET /healthz", scopePublic, "Succeed while the process runs.",
			func(call, *None) (Done, error) { return done(nil) }),
		operation("health.ready", "GET /readyz", scopePublic, "Succeed if this node should be sent announces.",
			func(c call, _ *None) (Done, error) { return done(c.checkReady()) }),
	}
	var routes []*rest.Route
	all = append(all, operation("openapi", "GET /openapi.json", scopeAny, "This document.", func(call, *None) (map[string]any, error) {
		const about = "Times are Unix milliseconds and amounts are bytes. Any node answers, and status 503 means try again."
		return rest.OpenAPI("Lanternhold", about, routes), nil
	}, offline))
	for _, e := range all {
		routes = append(routes, &e.describe().Route)
	}
	return all
}
