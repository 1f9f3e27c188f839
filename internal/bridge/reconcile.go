package bridge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// tokenLapseMs is how long a token outlasts its torrent or its member's account. A client's last
// announce is refused and still counted, which must be under the token. It is the least time for
// which the tracker keeps a peer's counters.
const tokenLapseMs = 3 * model.DayMs

// earliestMs dates a token that was bought before any was spent.
const earliestMs = 1

// Plan is what it takes to make the tracker agree with the site.
type Plan struct {
	// Members and Torrents are new or changed.
	Members  []Member
	Disable  []uint64
	Torrents []Torrent
	Files    []Torrent
	Delete   []model.InfoHash
	Tokens   []Token
	Settings *Settings

	// surrender has the members whose passkey at the tracker is another's on the site.
	surrender []uint64
	// withheld has the torrents that the site lacks and the tracker does not serve, and withhold those that are to join them.
	withheld, withhold []model.InfoHash
	// lackedIDs has the site's id for each of Delete and withheld.
	lackedIDs map[model.InfoHash]uint64
	// enabled and listed hold the site's members and torrents.
	enabled map[uint64]bool
	listed  map[model.InfoHash]bool
	// tracked holds the members that the tracker has, or is about to, and taken those of the site's that it has.
	tracked, taken map[uint64]bool
	// highestID is that of the site's members.
	highestID uint64
	// served and trackedTokens are what the tracker has before the plan.
	served        served
	trackedTokens int
	// granted holds the paths of the site's tokens, and spent those of the removed ones whose row says so.
	granted, spent map[string]bool
	// refilling holds the kinds of removal whose table has just regained a row, and approved those that the operator has allowed.
	refilling, approved map[string]bool
	// newPasskeys and newTorrents count the rows that every site calls its tracker about.
	newPasskeys, newTorrents int
	// clientsChange says that Settings has other client lists than the tracker.
	clientsChange bool
	// freeMembers and freeTorrents follow the rows that make a member's or a torrent's downloads free.
	freeMembers  freeRows[uint64]
	freeTorrents freeRows[model.InfoHash]
}

// String says what the plan would change.
func (p *Plan) String() string {
	text := fmt.Sprintf("members to add or change: %d\nmembers to disable, since the site lacks them: %d\n"+
		"torrents to add or change: %d\ntorrent files to upload: %d\ntorrents to delete, since the site lacks them: %d\n"+
		"freeleech tokens to grant or end: %d\nclient lists and multiplier rule change: %v\n",
		len(p.Members), len(p.Disable), len(p.Torrents), len(p.Files), len(p.Delete), len(p.Tokens), p.Settings != nil)
	for _, table := range p.guarded() {
		if table.isLarge() {
			text += "this will wait for approval: " + table.request().What + "\n"
		}
	}
	return text
}

type reconciler struct {
	*Bridge
	// taken is that of the last plan, with the members that have been sent since.
	taken map[uint64]bool
	// noted holds the recent calls as the last pass began. Their rows are sent even if they agree, since a turn may have crossed the call.
	noted recentCalls
	// lacked says since when the site's table has lacked each of the tracker's torrents.
	lacked map[model.InfoHash]time.Time
	// lastPassMs is when the last pass began, and movingIn whether the cluster then was, after a restore.
	lastPassMs int64
	movingIn   bool
	// loading is set during the site's first move. Later the tracker counts the snatches of the torrents that it has.
	loading bool
	// withoutSnatches is set while the site's counts hold snatches that clients will report again.
	withoutSnatches bool
	// raisesSnatches is set for the one pass that sends them all, long after a restore.
	raisesSnatches bool
	// lostAddresses is set from a restore until the confirmer has been told.
	lostAddresses bool
	// freeMembers and freeTorrents are those of the last plan.
	freeMembers  freeRows[uint64]
	freeTorrents freeRows[model.InfoHash]
}

// run makes one pass. The first, which loads the site, has no exporter beside it.
func (r *reconciler) run(ctx context.Context, exporting bool) (*Plan, error) {
	r.loading = !exporting
	plan, err := r.read(ctx)
	if err == nil && exporting && plan.needsSecondLook() {
		plan, err = r.lookAgain(ctx, plan)
	}
	if err == nil && exporting {
		err = r.dropTokensOfRefusedSnatches(ctx, plan)
	}
	if err != nil {
		return nil, err
	}
	r.noteLacked(plan)
	called, err := r.calledDeletions(ctx, plan)
	if err != nil {
		return nil, err
	}
	cleared, held, err := r.holdRemovals(ctx, plan)
	if err != nil {
		return nil, err
	}
	if exporting && !plan.approved[torrentsKind] {
		held = r.spareUncalled(plan, called) || held
	}
	asked, err := r.deleteWithheld(ctx, plan, called)
	if err != nil {
		return nil, err
	}
	if err = (&pass{r, r.lastPassMs, map[model.InfoHash]bool{}}).apply(ctx, plan); passing(err) {
		return nil, err
	}
	return plan, errors.Join(err, r.sendOpenings(ctx), r.closeRequests(ctx, cleared, held || asked))
}

func (r *reconciler) read(ctx context.Context) (*Plan, error) {
	if err := r.beginPass(ctx); err != nil {
		return nil, err
	}
	hinted := r.deletions.list()
	plan, err := r.plan(ctx)
	if err != nil {
		return nil, err
	}
	if err := r.noteMemberIDs(ctx, plan); err != nil {
		return nil, err
	}
	return plan, r.deleteHinted(ctx, plan, hinted)
}

func (r *reconciler) plan(ctx context.Context) (*Plan, error) {
	plan := Plan{enabled: map[uint64]bool{}, tracked: map[uint64]bool{}, taken: map[uint64]bool{}, approved: map[string]bool{}, listed: map[model.InfoHash]bool{}}
	plan.served = served{map[uint64]bool{}, map[model.InfoHash]bool{}}
	// Tokens are read first, so that one which went with its torrent or member is seen to have.
	if err := r.planTokens(ctx, &plan); err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, part := range []func(context.Context, *Plan) error{r.planMembers, r.planTorrents, r.planSettings} {
		group.Go(func() error { return part(ctx, &plan) })
	}
	err := group.Wait()
	if err == nil {
		r.taken, r.freeMembers, r.freeTorrents = plan.taken, plan.freeMembers, plan.freeTorrents
	}
	plan.letTokensLapse(r.API.Now())
	// The tracker would skip these, and be sent them again in each pass.
	plan.Tokens = slices.DeleteFunc(plan.Tokens, func(t Token) bool { return !t.Remove && !plan.tracked[t.Member] })
	return &plan, err
}

// letTokensLapse gives an end to the tokens that would be removed only for lack of their torrent or member.
func (p *Plan) letTokensLapse(now time.Time) {
	planned := p.Tokens
	p.Tokens = nil
	for _, t := range planned {
		if t.Remove && (!p.enabled[t.Member] || !p.listed[t.InfoHash]) {
			if t.ExpiresAtMs != 0 {
				continue
			}
			t.Remove, t.ExpiresAtMs = false, now.UnixMilli()+tokenLapseMs
			if t.EndsAtSnatch {
				t.BoughtAtMs = earliestMs // it may be spent meanwhile
			}
		}
		p.Tokens = append(p.Tokens, t)
	}
}

// Each part reads the tracker before the site. The other way round, a row that was added
// in between would seem to have been removed from the site.

// trackedMember is a member as the tracker has it.
type trackedMember struct {
	ID      uint64           `json:"id"`
	Erased  bool             `json:"erased"`
	Passkey model.PasskeyTag `json:"passkey_tag"`
	Name    string           `json:"name"`
	MemberRules
}

func (m *Member) hasPasskey() bool { return len(m.Passkey) == len(model.Passkey{}) }

// passkeyTag, hasPasskeyOf and agreesWith take a row that has a passkey.
func (m *Member) passkeyTag() model.PasskeyTag { return new(model.Passkey([]byte(m.Passkey))).Tag() }

func (known *trackedMember) hasPasskeyOf(m *Member) bool { return known.Passkey == m.passkeyTag() }

func (known *trackedMember) agreesWith(m *Member) bool {
	return known.hasPasskeyOf(m) && known.MemberRules == m.MemberRules && known.Name == cmp.Or(oneLine(m.Name), known.Name)
}

func (r *reconciler) planMembers(ctx context.Context, plan *Plan) error {
	listed, err := list[trackedMember](ctx, r.Bridge, membersPath, "members")
	if err != nil {
		return err
	}
	members, err := r.site.Members(ctx, 0)
	if err != nil {
		return fmt.Errorf("reading the site's members: %w", err)
	}
	if len(members) == 0 && len(listed) > 0 {
		return errors.New("the site's database has no members and the tracker has some, so it is taken for the wrong one")
	}
	tracked := make(map[uint64]trackedMember, len(listed))
	for _, m := range listed {
		tracked[m.ID], plan.tracked[m.ID] = m, !m.Erased
		if !m.Disabled && !m.Erased {
			plan.served.members[m.ID] = true
		}
	}
	for _, m := range members {
		if plan.highestID = max(plan.highestID, m.ID); !m.hasPasskey() { // it cannot announce, so its last passkey must not work either
			if !m.Disabled {
				r.WarnOnce(MemberPath(m.ID), "a member of the site is not served, since its passkey is not 32 characters long", "member", m.ID)
			}
			continue
		}
		known, isKnown := tracked[m.ID]
		delete(tracked, m.ID)
		plan.enabled[m.ID] = !m.Disabled
		if isKnown && !known.Erased || m.FreeByRow {
			plan.freeMembers.follow(&r.freeMembers, m.ID, m.FreeByRow, known.Percentages, m.Percentages)
		}
		if isKnown && !known.Erased {
			plan.taken[m.ID] = true
		}
		// A member that is disabled and unknown needs no row.
		if known.Erased || !isKnown && m.Disabled || isKnown && known.agreesWith(&m) && r.noted[MemberPath(m.ID)] == nil {
			continue
		}
		plan.Members, plan.tracked[m.ID] = append(plan.Members, m), true
		if !isKnown || !known.hasPasskeyOf(&m) {
			plan.newPasskeys++
		}
	}
	for id, m := range tracked {
		if !m.Disabled && !m.Erased {
			plan.Disable = append(plan.Disable, id)
		}
	}
	r.planSurrenders(plan, listed, members)
	return nil
}

func (r *reconciler) planTorrents(ctx context.Context, plan *Plan) error {
	listed, err := list[trackedTorrent](ctx, r.Bridge, "/v1/torrents", "torrents")
	if err != nil {
		return err
	}
	torrents, err := r.site.Torrents(ctx, 0)
	if err != nil {
		return fmt.Errorf("reading the site's torrents: %w", err)
	}
	tracked, seen := make(map[model.InfoHash]trackedTorrent, len(listed)), plan.listed
	for _, t := range listed {
		t.Status = cmp.Or(t.Status, Approved)
		tracked[t.InfoHash] = t
		if !t.Deleted && t.Status == Approved {
			plan.served.torrents[t.InfoHash] = true
		}
	}
	for _, t := range torrents {
		if seen[t.InfoHash] {
			continue
		}
		seen[t.InfoHash] = true
		known, isKnown := tracked[t.InfoHash]
		if isKnown || t.FreeByRow {
			plan.freeTorrents.follow(&r.freeTorrents, t.InfoHash, t.FreeByRow, known.Percentages, t.Percentages)
		}
		if r.withoutSnatches || isKnown && !known.Deleted && !r.loading && !r.raisesSnatches {
			t.Snatches = 0
		}
		if known.needsLine(&t) || r.raisesSnatches && t.Snatches > 0 {
			plan.Torrents = append(plan.Torrents, t)
		}
		if !isKnown {
			plan.newTorrents++
		}
		if !known.HasFile || known.Deleted {
			plan.Files = append(plan.Files, t)
		}
	}
	plan.lackedIDs = map[model.InfoHash]uint64{}
	for _, t := range listed {
		switch {
		case t.Deleted || seen[t.InfoHash]:
			continue
		case plan.served.torrents[t.InfoHash]:
			plan.Delete = append(plan.Delete, t.InfoHash)
		default:
			plan.withheld = append(plan.withheld, t.InfoHash)
		}
		plan.lackedIDs[t.InfoHash] = t.SiteID
	}
	return nil
}

// trackedTorrent is a torrent as the tracker has it. The zero value is one that it lacks.
type trackedTorrent struct {
	Torrent
	Deleted bool `json:"deleted"`
	HasFile bool `json:"has_file"`
}

// needsLine reports whether the site's row differs, and makes that ready to be sent.
func (known *trackedTorrent) needsLine(t *Torrent) bool {
	t.Name, t.disowned = cmp.Or(oneLine(t.Name), known.Name), known.Owner != 0 && t.Owner == 0
	return known.Deleted || known.TorrentRules != t.TorrentRules || !known.HasFile && known.Size != max(model.UnknownShape.Size, t.Size)
}

func (r *reconciler) planTokens(ctx context.Context, plan *Plan) error {
	listed, err := r.TrackerTokens(ctx)
	if err != nil {
		return err
	}
	plan.trackedTokens, plan.granted = len(listed), map[string]bool{}
	stale := make(map[string]Token, len(listed))
	for _, token := range listed {
		stale[token.Path()] = token
	}
	tokens, err := r.site.Tokens(ctx)
	if err != nil {
		return fmt.Errorf("reading the site's tokens: %w", err)
	}
	for _, token := range tokens {
		known := stale[token.Path()]
		if known.BoughtAtMs = token.BoughtAtMs; known != token {
			plan.Tokens = append(plan.Tokens, token)
		}
		plan.granted[token.Path()] = true
		delete(stale, token.Path())
	}
	for _, token := range stale {
		token.Remove = true
		plan.Tokens = append(plan.Tokens, token)
	}
	return r.findSpentTokens(ctx, plan)
}

func (r *reconciler) planSettings(ctx context.Context, plan *Plan) error {
	has, err := r.Rules(ctx)
	if err != nil {
		return err
	}
	wants, err := r.site.Settings(ctx)
	if err != nil {
		return fmt.Errorf("reading the site's client list: %w", err)
	}
	wants.Clients, wants.DeniedClients = r.UsablePrefixes(wants.Clients), r.UsablePrefixes(wants.DeniedClients)
	if plan.clientsChange = !has.sameClients(&wants); plan.clientsChange || has.Multipliers != wants.Multipliers || !has.agreesWith(wants.SitePrices) {
		plan.Settings = &wants
	}
	return nil
}

func (s *Settings) sameClients(other *Settings) bool {
	return slices.Equal(s.Clients, other.Clients) && slices.Equal(s.DeniedClients, other.DeniedClients)
}

// UsablePrefixes passes over the rows that the tracker would refuse, and with them the whole list.
func (b *Bridge) UsablePrefixes(rows []string) []string {
	usable := []string{}
	for _, row := range rows {
		if prefix := strings.TrimSpace(row); prefix != "" && len(prefix) <= len(model.PeerID{}) && utf8.ValidString(prefix) {
			usable = append(usable, prefix)
		} else {
			b.WarnOnce(row, "a row of the site's client list is passed over, since it is not text of 1 to 20 bytes", "prefix", row)
		}
	}
	return usable
}
