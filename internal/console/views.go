package console

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/rest"
	"github.com/lanternhold/lanternhold/internal/console/plot"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/upkeep"
)

const (
	verdictsShown   = 25
	logEntriesShown = 100
)

// ask runs an operation with the request that the page's own URL spells.
func ask[Req, Resp any](v *visit, op *api.Operation[Req, Resp]) (response Resp, _ error) {
	var request Req
	if err := v.bind(&request); err != nil {
		return response, err
	}
	return run(v, op, &request)
}

func (v *visit) bind(request any) error {
	r := v.r.Clone(v.r.Context())
	query := r.URL.Query()
	query.Del(noticeParameter)
	query.Del(noticeSealParameter)
	r.URL.RawQuery = query.Encode()
	return rest.Bind(r, nil, request)
}

func showAnswer[Req, Resp any](v *visit, page string, op *api.Operation[Req, Resp]) error {
	response, err := ask(v, op)
	if err != nil {
		return err
	}
	return v.show(page, response)
}

func (v *visit) caseFile() error   { return showAnswer(v, "case", api.GetCase) }
func (v *visit) revocation() error { return showAnswer(v, "revocation", api.PreviewRevocation) }
func (v *visit) pardon() error     { return showAnswer(v, "pardon", api.GetEvidence) }
func (v *visit) notFound() error   { return fsm.Refuse(fsm.NotFound, "There is no such page.") }

func (v *visit) cases() (err error) {
	var request api.CaseListing
	var page struct {
		api.CaseList
		Stats        *api.Stats
		Next         int
		OnlyReferred bool
		OnlyBanned   bool
		OwnedBy      string
		Alarms       []alarm
	}
	if err := v.bind(&request); err != nil {
		return err
	}
	if page.CaseList, err = run(v, api.ListCases, &request); err != nil {
		return err
	}
	page.Next, page.OnlyReferred = nextPage(request.After, len(page.Cases), page.Open), request.Referred
	if request.Referred {
		page.Next = nextPage(request.After, len(page.Cases), page.Referred)
	}
	if request.Banned {
		page.OnlyBanned, page.Next = true, nextPage(request.After, len(page.Cases), page.WithBans)
	}
	if request.Owner != "" {
		page.OwnedBy, page.Next = request.Owner, nextPage(request.After, len(page.Cases), page.Owned)
	}
	page.Stats = v.stats()
	if page.Alarms, err = v.alarms(); err != nil {
		return err
	}
	return v.show("cases", page)
}

// stats returns nil while any shard is down. Every page is still of use without them.
func (v *visit) stats() *api.Stats {
	stats, err := run(v, api.GetStats, &api.None{})
	if err != nil {
		return nil
	}
	return &stats
}

// nextPage returns the after parameter of the page that follows, or zero.
func nextPage(after uint32, shown, total int) int {
	if next := int(after) + shown; next < total {
		return next
	}
	return 0
}

func (v *visit) circles() error {
	var request api.CircleListing
	if err := v.bind(&request); err != nil {
		return err
	}
	list, err := run(v, api.ListCircles, &request)
	if err != nil {
		return err
	}
	return v.show("circles", struct {
		api.CircleList
		Next int
	}{list, nextPage(request.After, len(list.Circles), list.Count)})
}

func (v *visit) member() (err error) {
	var request api.MemberListing
	var page struct {
		api.Evidence
		api.HoldList
		Settings     api.MemberSettings
		Seeding      api.StorageAudits
		Credit       *plot.Chart
		Shown        []api.Verdict
		Older, Newer string
	}
	if err := v.bind(&request); err != nil {
		return err
	}
	if page.Evidence, err = run(v, api.GetEvidence, &request.MemberRef); err != nil {
		return err
	}
	if page.HoldList, err = run(v, api.Holds, &api.HoldListing{MemberRef: request.MemberRef}); err != nil {
		return err
	}
	member, err := run(v, api.GetMember, &request.MemberRef)
	if err != nil {
		return err
	}
	if page.Seeding, err = run(v, api.GetStorageAudits, &request.MemberRef); err != nil {
		return err
	}
	page.Settings = member.MemberSettings
	total := uint64(page.Verdicts)
	if !v.r.URL.Query().Has("after") {
		request.After = total - min(total, verdictsShown)
	}
	list, err := run(v, api.Verdicts, &request)
	if err != nil {
		return err
	}
	page.Shown = list.Verdicts[:min(len(list.Verdicts), verdictsShown)]
	slices.Reverse(page.Shown)
	page.Older, page.Newer = neighbours(request.After, verdictsShown, total)
	page.Credit = creditChart(page.Timeline)
	return v.show("member", page)
}

func (v *visit) holds() error {
	var request api.HoldListing
	if err := v.bind(&request); err != nil {
		return err
	}
	list, err := run(v, api.Holds, &request)
	if err != nil {
		return err
	}
	return v.show("holds", struct {
		api.HoldList
		Member model.MemberID
	}{list, request.ID})
}

// KeepsAddresses reports whether the cluster takes the site's word on addresses.
func (v *visit) KeepsAddresses() bool { return v.Rules.Follows(model.OwnersEvidence) }

// neighbours returns the after parameters of the pages on either side, or nothing.
func neighbours(after, size, total uint64) (older, newer string) {
	if after > 0 {
		older = strconv.FormatUint(after-min(after, size), 10)
	}
	if after < total && total-after > size {
		newer = strconv.FormatUint(after+size, 10)
	}
	return older, newer
}

func (v *visit) replay() error {
	report, err := ask(v, api.ReplayMember)
	if err != nil {
		return err
	}
	return v.show("replay", struct {
		api.Replay
		Member string
	}{report, v.r.PathValue("id")})
}

func (v *visit) export() error {
	export, err := ask(v, api.ExportMember)
	if err != nil {
		return err
	}
	rest.FillLists(&export)
	v.w.Header().Set("Content-Type", "application/json")
	v.w.Header().Set("Content-Disposition", fmt.Sprintf(`attachment; filename="member-%d.json"`, export.Member))
	encoder := json.NewEncoder(v.w)
	encoder.SetIndent("", " ")
	_ = encoder.Encode(&export) // only a browser that has gone can fail it
	return nil
}

func (v *visit) swarm() error {
	var request api.SwarmRequest
	if err := v.bind(&request); err != nil {
		return err
	}
	request.Latest = !v.r.URL.Query().Has("from")
	swarm, err := run(v, api.GetSwarm, &request)
	if err != nil {
		return err
	}
	return v.show("swarm", struct {
		api.Swarm
		Balance, Claims *plot.Chart
	}{swarm, balanceChart(swarm.Windows, v.Rules.WindowMs), claimsChart(&swarm)})
}

func (v *visit) witnesses() (err error) {
	var page struct {
		api.HostList
		api.OrderList
		Stats           *api.Stats
		Spend           api.Spend
		Live, Endpoints int
		LargestSpend    int64
	}
	if page.HostList, err = ask(v, api.ListHosts); err != nil {
		return err
	}
	if page.OrderList, err = ask(v, api.ListOrders); err != nil {
		return err
	}
	if page.Spend, err = ask(v, api.GetSpend); err != nil {
		return err
	}
	page.Stats = v.stats()
	for _, m := range page.Hosts {
		if m.State == api.HostLive {
			page.Live, page.Endpoints = page.Live+1, page.Endpoints+m.Witnesses
		}
		page.LargestSpend = max(page.LargestSpend, m.Received)
	}
	return v.show("witnesses", page)
}

func (v *visit) cluster() (err error) {
	var page struct {
		api.ClusterStatus
		Stats  *api.Stats
		Upkeep upkeep.Overview
	}
	if page.ClusterStatus, err = ask(v, api.GetCluster); err != nil {
		return err
	}
	if page.Upkeep, err = run(v, api.GetUpkeep, &api.None{}); err != nil {
		return err
	}
	// The shards' figures need a quorum, and the page is still of use without them.
	if page.Ready {
		page.Stats = v.stats()
	}
	return v.show("cluster", page)
}

func (v *visit) auditLog() (err error) {
	var request api.LogListing
	var page struct {
		api.LogPage
		Staff, Tokens api.CredentialList
		Older, Newer  string
	}
	if err := v.bind(&request); err != nil {
		return err
	}
	request.Brief = v.Path == "/console/log"
	span, sifted := logEntriesShown, v.Path == "/console/log/changes"
	if sifted {
		span = directory.LogPageMax
	}
	if !v.r.URL.Query().Has("after") {
		request.Last = uint16(span)
	}
	if page.LogPage, err = run(v, api.AuditLog, &request); err != nil {
		return err
	}
	page.Entries = page.Entries[:min(len(page.Entries), span)]
	if len(page.Entries) > 0 {
		page.Older, page.Newer = neighbours(page.Entries[0].N-1, uint64(span), page.Length)
	}
	if sifted {
		page.Entries = slices.DeleteFunc(page.Entries, isEveryday)
	}
	slices.Reverse(page.Entries)
	if page.Staff, err = run(v, api.ListStaff, &api.None{}); err != nil {
		return err
	}
	if page.Tokens, err = run(v, api.ListTokens, &api.None{}); err != nil {
		return err
	}
	return v.show("log", page)
}
