package unit3d

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/lanternhold/lanternhold/internal/bridge"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// ping is the one path without a secret.
const ping = "/announce/health/ping"

// CallsAdvice implements bridge.Site.
func (*Site) CallsAdvice() string {
	return "In config/announce.php, set is_enabled under external_tracker to true. Then check TRACKER_HOST, TRACKER_PORT and TRACKER_KEY, " +
		"and run php artisan config:cache and php artisan queue:restart."
}

// Admit implements bridge.Site.
func (s *Site) Admit(r *http.Request) (bridge.Call, bool) {
	if r.URL.Path == ping {
		return bridge.Call{Resource: ping, Report: true}, true
	}
	key, resource, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/announce/"), "/")
	return bridge.Call{Resource: resource, Report: r.Method == http.MethodGet}, bridge.KeyMatches(key, s.Key)
}

// Answer implements bridge.Site.
func (s *Site) Answer(ctx context.Context, r *bridge.Call) (bridge.Reply, error) {
	if r.Resource == ping {
		return bridge.Reply{Status: http.StatusOK, Body: []byte("PONG")}, nil
	}
	c := &call{Site: s, ctx: ctx, put: r.Method == http.MethodPut}
	if r.Report {
		return c.report(r.Resource)
	}
	update, known := updates[r.Resource]
	writes := c.put || r.Method == http.MethodDelete || r.Resource == "config/reload"
	if !known || !writes {
		return bridge.Reply{}, bridge.ErrNotFound
	}
	if len(r.Body) > 0 {
		if err := json.Unmarshal(r.Body, &c.fields); err != nil {
			return bridge.Reply{}, bridge.BadCall("body: %v", err)
		}
	}
	return bridge.Reply{Status: http.StatusOK}, update(c)
}

// call is one request of the site. A write is a PUT or a DELETE.
type call struct {
	*Site
	ctx    context.Context
	put    bool
	fields struct {
		user
		NewPasskey     string         `json:"new_passkey"`
		UserID         uint64         `json:"user_id"`
		TorrentID      uint64         `json:"torrent_id"`
		InfoHash       model.InfoHash `json:"info_hash"`
		Status         int            `json:"status"`
		IsDeleted      bool           `json:"is_deleted"`
		TimesCompleted int64          `json:"times_completed"`
		UploadFactor   int            `json:"upload_factor"`
		DownloadFactor int            `json:"download_factor"`
	}
}

var updates = map[string]func(*call) error{
	"users": (*call).putUser, "personal-freeleech": (*call).personalFreeleech,
	"torrents": (*call).putTorrent, "featured-torrents": (*call).feature, "freeleech-tokens": (*call).putToken,
	// A group's rules reach all its members, and a blacklist call carries the client's name
	// where its prefix is meant. So both are read from the tables.
	"groups": (*call).readTables, "blacklisted-agents": (*call).readTables, "config/reload": (*call).readTables,
}

func (c *call) readTables() error {
	c.readTablesSoon()
	return nil
}

// readTablesSoon does so again a little later, since the site may call before it commits.
func (c *call) readTablesSoon() {
	for _, after := range []time.Duration{0, 2 * time.Second, 15 * time.Second} {
		time.AfterFunc(after, c.ReconcileSoon)
	}
}

// putUser believes the call's passkey only for a new member or in a reset. The site's jobs call with
// rows that they read long before, and so may a call that comes late. Older sites reset a passkey
// without naming it as new, so any call also brings the tracker up to the committed row's.
func (c *call) putUser() error {
	f := &c.fields
	if f.ID == 0 {
		return bridge.BadCall("the member's id is missing")
	}
	if !c.put {
		return c.Change(c.ctx, bridge.MemberPath(f.ID), map[string]bool{"disabled": true})
	}
	readAfter := time.Now()
	users, err := c.users(c.ctx, f.ID)
	if err != nil {
		return err
	}
	named := []string{"disabled", "can_leech", "download_slots", "up_percent", "down_percent"}
	if len(users) == 0 {
		users, named = []user{{ID: f.ID, Passkey: f.Passkey}}, append(named, "passkey")
	}
	u := &users[0]
	switch {
	case f.NewPasskey != "" && (u.Passkey == f.Passkey || u.Passkey == f.NewPasskey || !c.replaced(f.Passkey)):
		u.Passkey, named = f.NewPasskey, append(named, "passkey")
	case c.replaced(u.Passkey) && c.PasskeyStands(c.ctx, u.ID, u.Passkey, readAfter): // in this order, since a reset is noted before it is made
		named = append(named, "passkey")
	case u.Passkey != f.Passkey:
		c.readTablesSoon()
	}
	u.GroupID, u.CanDownload, u.deleted = f.GroupID, f.CanDownload, false
	members, err := c.members(c.ctx, users)
	if err != nil {
		return err
	}
	return c.PutMember(c.ctx, &members[0], named...)
}

// replaced reports whether the tracker surely no longer takes a passkey.
func (c *call) replaced(passkey string) bool {
	return bridge.HasStatus(c.Get(c.ctx, "/v1/passkeys/"+url.PathEscape(passkey), nil), http.StatusNotFound)
}

// personalFreeleech changes only the multiplier, since a passkey reset may not be saved yet.
func (c *call) personalFreeleech() error {
	users, err := c.users(c.ctx, max(1, c.fields.UserID))
	if err != nil || len(users) == 0 || users[0].ID != c.fields.UserID {
		return err
	}
	users[0].freeleech = c.put
	members, err := c.members(c.ctx, users)
	if err != nil {
		return err
	}
	return c.Change(c.ctx, bridge.MemberPath(users[0].ID), members[0].Percentages)
}

// torrentByID returns bridge.ErrNotFound if the site has no such row, or has not committed it yet.
func (c *call) torrentByID(id uint64) (torrent, error) {
	if id == 0 {
		return torrent{}, bridge.BadCall("the torrent's id is missing")
	}
	rows, err := c.torrents(c.ctx, id)
	if err == nil && len(rows) == 0 {
		err = bridge.ErrNotFound
	}
	if err != nil {
		return torrent{}, err
	}
	return rows[0], nil
}

func (c *call) putTorrent() error {
	f := &c.fields
	if f.InfoHash == (model.InfoHash{}) {
		return bridge.BadCall("info_hash: is missing")
	}
	if !c.put || f.IsDeleted {
		return c.Edit(func() error { return c.settleTorrent(nil) })
	}
	t, err := c.torrentByID(f.ID)
	if err != nil && !errors.Is(err, bridge.ErrNotFound) {
		return err
	}
	t.SiteID, t.InfoHash, t.status, t.Snatches = f.ID, f.InfoHash, f.Status, f.TimesCompleted
	t.Percentages = bridge.Percentages{UpPercent: f.UploadFactor, DownPercent: f.DownloadFactor}
	return c.settleTorrent(&t)
}

// trackedRow is the site's row that the tracker has for an info hash.
type trackedRow struct {
	SiteID  uint64 `json:"site_id"`
	Deleted bool   `json:"deleted"`
}

func (c *call) trackedRow(hash model.InfoHash) (row trackedRow, known bool, _ error) {
	err := c.Get(c.ctx, bridge.TorrentPath(hash), &row)
	if bridge.HasStatus(err, http.StatusNotFound) {
		return row, false, nil
	}
	return row, err == nil, err
}

// settleTorrent gives the tracker the best of the rows with the call's info hash. called is nil if the call deletes its row.
func (c *call) settleTorrent(called *torrent) error {
	id, hash := c.fields.ID, c.fields.InfoHash
	put := func(t *torrent) error {
		return c.PutTorrent(c.ctx, new(t.tracked()), "site_id", "status", "up_percent", "down_percent")
	}
	others, err := c.otherRows(called == nil)
	if err != nil {
		return err
	}
	if called != nil && (len(others) == 0 || called.outranks(&others[0])) {
		return put(called)
	}
	tracked, known, err := c.trackedRow(hash)
	switch {
	case err != nil:
		return err
	case called != nil && tracked.Deleted: // the other row's deletion is not committed yet
		return put(called)
	case known && tracked.SiteID != id, !known && called == nil:
		return nil
	case len(others) > 0:
		return put(&others[0])
	}
	return c.DeleteTorrent(c.ctx, hash, "")
}

func rowName(id uint64) string { return fmt.Sprint("row of torrents ", id) }

// otherRows returns the other rows with the call's info hash that no call has deleted, and notes for their calls whether this one deletes its own.
func (c *call) otherRows(deletes bool) (others []torrent, _ error) {
	rows, err := c.torrentsWhere(c.ctx, "info_hash = ? AND id <> ?", c.fields.InfoHash[:], c.fields.ID)
	if err != nil {
		return nil, err
	}
	for _, row := range rows {
		if gone, err := c.RowIsGone(c.ctx, rowName(row.SiteID)); err != nil {
			return nil, err
		} else if !gone {
			others = append(others, row)
		}
	}
	own := rowName(c.fields.ID)
	wasGone, err := c.RowIsGone(c.ctx, own)
	if err == nil && (wasGone || deletes && len(rows) > 0) {
		err = c.NoteRow(c.ctx, own, deletes)
	}
	return others, err
}

func (c *call) feature() error {
	t, err := c.torrentByID(c.fields.TorrentID)
	if err != nil {
		return passOverUnknown(err)
	}
	if tracked, known, err := c.trackedRow(t.InfoHash); err != nil || known && tracked.SiteID != t.SiteID {
		return err
	}
	t.featured = c.put
	return c.Change(c.ctx, bridge.TorrentPath(t.InfoHash), t.tracked().Percentages)
}

func (c *call) putToken() error {
	t, err := c.torrentByID(c.fields.TorrentID)
	if err != nil {
		return passOverUnknown(err)
	}
	return c.PutToken(c.ctx, bridge.Token{Member: c.fields.UserID, InfoHash: t.InfoHash, Remove: !c.put})
}

func passOverUnknown(err error) error {
	if errors.Is(err, bridge.ErrNotFound) {
		return nil
	}
	return err
}
