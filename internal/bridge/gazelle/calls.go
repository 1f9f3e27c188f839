package gazelle

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternhold/lanternhold/internal/bridge"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// CallsAdvice implements bridge.Site.
func (*Site) CallsAdvice() string {
	return "Check that TRACKER_HOST and TRACKER_PORT name the bridge, that TRACKER_SECRET is its --site-key, and that DISABLE_TRACKER is false."
}

// Admit implements bridge.Site.
func (s *Site) Admit(r *http.Request) (bridge.Call, bool) {
	key, kind, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	if kind == "report" {
		return bridge.Call{Report: true}, bridge.KeyMatches(key, s.ReportKey)
	}
	return bridge.Call{}, kind == "update" && bridge.KeyMatches(key, s.SiteKey)
}

// Answer implements bridge.Site. The site takes any status 200 for success, so a failure never has it.
func (s *Site) Answer(ctx context.Context, request *bridge.Call) (bridge.Reply, error) {
	values, _ := url.ParseQuery(string(request.Query)) // a malformed parameter counts as missing
	c := &call{Site: s, ctx: ctx, Values: values}
	if request.Report {
		return c.report()
	}
	update, known := updates[c.Get("action")]
	if !known {
		return bridge.Reply{}, bridge.BadCall("action: %.40q is unknown", c.Get("action"))
	}
	return bridge.Reply{Status: http.StatusOK, Body: []byte("success")}, update(c)
}

// call is one request of the site.
type call struct {
	*Site
	url.Values
	ctx context.Context
}

// Get returns a parameter.
func (c *call) Get(name string) string { return c.Values.Get(name) }

type fields = map[string]any

var updates = map[string]func(*call) error{
	"add_user":    (*call).addUser,
	"update_user": (*call).updateUser,
	"trace_user":  (*call).traceUser,
	// Removing means disabling: the same id comes back when the member is enabled again.
	"remove_user":    func(c *call) error { return c.removeUsers("passkey") },
	"remove_users":   func(c *call) error { return c.removeUsers("passkeys") },
	"change_passkey": func(c *call) error { return c.changeUser(c.Get("oldpasskey"), fields{"passkey": c.Get("newpasskey")}) },

	"add_torrent":     (*call).addTorrent,
	"update_torrent":  func(c *call) error { return c.updateTorrents("info_hash") },
	"update_torrents": func(c *call) error { return c.updateTorrents("info_hashes") },
	"delete_torrent":  (*call).deleteTorrent,
	"add_token":       func(c *call) error { return c.putToken(false) },
	"remove_token":    func(c *call) error { return c.putToken(true) },

	"add_whitelist":    func(c *call) error { return c.editClients(c.Get("peer_id"), c.Get("peer_id")) },
	"remove_whitelist": func(c *call) error { return c.editClients(c.Get("peer_id")) },
	"edit_whitelist":   func(c *call) error { return c.editClients(c.Get("old_peer_id"), c.Get("new_peer_id")) },

	"update_announce_interval": func(c *call) error {
		seconds, err := c.number("new_announce_interval")
		if err != nil {
			return err
		}
		return c.Change(c.ctx, bridge.SettingsPath, fields{"announce_interval_ms": seconds * 1000})
	},
	// These steer Ocelot's own log and jitter. The tracker's jitter is always a tenth either way.
	"update_announce_jitter": (*call).passOver, "info_torrent": (*call).passOver,
}

func (c *call) passOver() error {
	c.Log.Info("the site asked for something that this tracker does not have", "action", c.Get("action"))
	return nil
}

func (c *call) number(name string) (uint64, error) {
	n, err := strconv.ParseUint(c.Get(name), 10, 32)
	if err != nil || n == 0 {
		return 0, bridge.BadCall("%s: must be a positive number", name)
	}
	return n, nil
}

// items splits a parameter that joins some values of one size.
func (c *call) items(name string, size int) ([][]byte, error) {
	joined := []byte(c.Get(name))
	if len(joined) == 0 || len(joined)%size != 0 {
		return nil, bridge.BadCall("%s: must have %d bytes for each value", name, size)
	}
	return slices.Collect(slices.Chunk(joined, size)), nil
}

func (c *call) hash() (model.InfoHash, error) {
	hashes, err := c.items("info_hash", len(model.InfoHash{}))
	if err != nil {
		return model.InfoHash{}, err
	}
	return model.InfoHash(hashes[0]), nil
}

// addUser takes the name and the right to leech from the member's row, if that is committed already.
// A disabled row is not, and the site gives the right back in the transaction that enables it.
func (c *call) addUser() error {
	id, err := c.number("id")
	if err != nil {
		return err
	}
	m := bridge.Member{ID: id, MemberRules: bridge.MemberRules{CanLeech: true, DownloadSlots: bridge.UnlimitedSlots, Percentages: bridge.Plain}}
	ctx, cancel := context.WithTimeout(c.ctx, bridge.DatabaseWaitMax)
	defer cancel()
	if rows, _ := c.Members(ctx, id); len(rows) == 1 { // the reconciler makes up for an error
		m = rows[0]
		m.CanLeech = m.CanLeech || m.Disabled
	}
	m.Passkey, m.Disabled = c.Get("passkey"), false
	named := []string{"passkey", "disabled"}
	if hides, known := c.hides(id); known {
		m.HideAddress, named = hides, append(named, "hide_address")
	}
	return c.PutMember(c.ctx, &m, named...)
}

func (c *call) updateUser() error {
	return c.withUser(c.Get("passkey"), func(id uint64) error {
		change := fields{"can_leech": c.Get("can_leech") != "0"}
		if hides, known := c.hides(id); known {
			change["hide_address"] = hides
		}
		return c.Change(c.ctx, bridge.MemberPath(id), change)
	})
}

func (c *call) traceUser() error {
	if !c.Has("passkey") {
		return nil
	}
	return c.withUser(c.Get("passkey"), func(id uint64) error {
		return c.Change(c.ctx, bridge.MemberPath(id)+"/announces", fields{"traced": c.Get("trace") != "0"})
	})
}

// hides reports whether a member's addresses are to be hidden. The call tells only of its visibility.
// What the database does not tell in time is left to the reconciler.
func (c *call) hides(id uint64) (hides, known bool) {
	if c.Get("visible") == "0" {
		return true, true
	}
	ctx, cancel := context.WithTimeout(c.ctx, bridge.DatabaseWaitMax)
	defer cancel()
	protected, err := c.protected(ctx)
	if err != nil {
		return false, false
	}
	rows, err := bridge.Strings(ctx, c.DB, fmt.Sprintf("SELECT ID FROM users_main WHERE ID = %d AND %s", id, protected))
	return len(rows) > 0, err == nil
}

func (c *call) memberOf(passkey string) (m bridge.Member, _ error) {
	if len(passkey) != len(model.Passkey{}) {
		return m, bridge.BadCall("a passkey must have 32 characters")
	}
	err := c.Site.Get(c.ctx, "/v1/passkeys/"+url.PathEscape(passkey), &m)
	if bridge.HasStatus(err, http.StatusNotFound) {
		return m, bridge.ErrNotFound
	}
	if err != nil {
		return m, errors.New("the tracker could not look a passkey up") // its own error may hold the URL
	}
	return m, nil
}

func (c *call) changeUser(passkey string, change fields) error {
	return c.withUser(passkey, func(id uint64) error { return c.Change(c.ctx, bridge.MemberPath(id), change) })
}

// withUser passes over a passkey that is unknown.
func (c *call) withUser(passkey string, do func(id uint64) error) error {
	m, err := c.memberOf(passkey)
	if errors.Is(err, bridge.ErrNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	return do(m.ID)
}

func (c *call) removeUsers(name string) error {
	passkeys, err := c.items(name, len(model.Passkey{}))
	if err != nil {
		return err
	}
	return bridge.Together(passkeys, func(passkey []byte) error { return c.changeUser(string(passkey), fields{"disabled": true}) })
}

// addTorrent believes the row over the call, which says freetorrent=0 also of a free torrent.
func (c *call) addTorrent() error {
	id, badID := c.number("id")
	hash, badHash := c.hash()
	if err := errors.Join(badID, badHash); err != nil {
		return err
	}
	t := bridge.Torrent{InfoHash: hash, File: FileOf(id), TorrentRules: bridge.TorrentRules{SiteID: id, Status: bridge.Approved, Percentages: bridge.Plain}}
	t.Freeleech, t.Neutral = leechType(c.Get("freetorrent"))
	ctx, cancel := context.WithTimeout(c.ctx, bridge.DatabaseWaitMax)
	defer cancel()
	if rows, _ := c.Torrents(ctx, id); len(rows) == 1 && rows[0].InfoHash == hash { // the reconciler makes up for an error
		t = rows[0]
	}
	return c.PutTorrent(c.ctx, &t, "site_id")
}

func leechType(text string) (freeleech, neutral bool) { return text == "1", text != "0" && text != "1" }

func (c *call) updateTorrents(name string) error {
	freeleech, neutral := leechType(c.Get("freetorrent"))
	hashes, err := c.items(name, len(model.InfoHash{}))
	if err != nil {
		return err
	}
	return bridge.Together(hashes, func(hash []byte) error {
		return c.Change(c.ctx, bridge.TorrentPath(model.InfoHash(hash)), fields{"freeleech": freeleech, "neutral": neutral})
	})
}

// deletionReasons is by the number that the site sends.
var deletionReasons = []string{
	"Dupe", "Trump", "Bad File Names", "Bad Folder Names", "Bad Tags", "Disallowed Format", "Discs Missing", "Discography", "Edited Log",
	"Inaccurate Bitrate", "Low Bitrate", "Mutt Rip", "Disallowed Source", "Encode Errors", "Specifically Banned", "Tracks Missing", "Transcode",
	"Unapproved Cassette", "Unsplit Album", "User Compilation", "Wrong Format", "Wrong Media", "Audience Recording",
}

func (c *call) deleteTorrent() error {
	hash, err := c.hash()
	if err != nil {
		return err
	}
	reason := ""
	if n, err := strconv.Atoi(c.Get("reason")); err == nil && n >= 0 && n < len(deletionReasons) {
		reason = deletionReasons[n]
	}
	return c.DeleteTorrent(c.ctx, hash, reason)
}

func (c *call) putToken(remove bool) error {
	member, badMember := c.number("userid")
	hash, badHash := c.hash()
	if err := errors.Join(badMember, badHash); err != nil {
		return err
	}
	return c.PutToken(c.ctx, bridge.Token{Member: member, InfoHash: hash, EndsAtSnatch: true, Remove: remove})
}

// editClients edits the site's own list while the tracker's is empty, since an empty prefix may be hiding other rows.
func (c *call) editClients(remove string, add ...string) error {
	return c.Edit(func() error {
		rules, err := c.Rules(c.ctx)
		if err != nil {
			return err
		}
		clients := rules.Clients
		if len(clients) == 0 {
			ctx, cancel := context.WithTimeout(c.ctx, bridge.DatabaseWaitMax)
			defer cancel()
			if clients, err = c.whitelist(ctx); err != nil {
				return err
			}
		}
		clients = slices.DeleteFunc(clients, func(prefix string) bool { return prefix == remove || slices.Contains(add, prefix) })
		return c.Change(c.ctx, bridge.SettingsPath, fields{"clients": c.UsablePrefixes(allowedBy(append(clients, add...)))})
	})
}
