package bridge

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"unicode"

	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	membersPath    = "/v1/members"
	importLinesMax = 50_000
	// tokensMax keeps a request inside the limit on a JSON body.
	tokensMax = 2000
)

// Get reads a route of the API.
func (b *Bridge) Get(ctx context.Context, path string, reply any) error {
	return b.API.JSON(ctx, http.MethodGet, path, nil, reply)
}

// Patch sets some fields of a member, a torrent or the settings.
func (b *Bridge) Patch(ctx context.Context, path string, change any) error {
	return b.API.JSON(ctx, http.MethodPatch, path, change, nil)
}

// MemberPath and TorrentPath name a row in the API, and the subject of a call.
func MemberPath(id uint64) string { return fmt.Sprintf("%s/%d", membersPath, id) }

// TorrentPath is MemberPath for a torrent.
func TorrentPath(hash model.InfoHash) string { return "/v1/torrents/" + hash.String() }

// SettingsPath is MemberPath for the site's settings.
const SettingsPath = "/v1/settings"

// Path is MemberPath for a token.
func (t *Token) Path() string { return MemberPath(t.Member) + "/freeleech/" + t.InfoHash.String() }

// HasStatus reports whether err is the API's refusal with that status.
func HasStatus(err error, status int) bool {
	refusal, refused := errors.AsType[*client.Error](err)
	return refused && refusal.Status == status
}

// list reads a listing, whose rows lie under a key, until its empty page.
func list[T any](ctx context.Context, b *Bridge, path, key string) (all []T, _ error) {
	for after := ""; ; {
		var page map[string]json.RawMessage
		var rows []T
		if err := b.Get(ctx, path+after, &page); err != nil {
			return nil, err
		}
		if err := json.Unmarshal(page[key], &rows); err != nil || len(rows) == 0 {
			return all, err
		}
		all, after = append(all, rows...), "?after="+url.QueryEscape(strings.Trim(string(page["next"]), `"`))
	}
}

// line returns the import line of a type with the fields of row, and any more that follow a comma.
func line(kind string, row any, more string) []byte {
	fields, _ := json.Marshal(row) // these types never fail
	return fmt.Appendf(nil, "{\"type\":%q%s,%s\n", kind, more, fields[1:])
}

// importWhatFits has send import rows. A request with a bad line changes nothing, so it is halved
// until that row is found, which is then logged and passed over.
func importWhatFits[T any](b *Bridge, rows []T, lineOf func(T) []byte, send func([]T) error) error {
	if len(rows) == 0 {
		return nil
	}
	err := send(rows)
	if !HasStatus(err, http.StatusBadRequest) {
		return err
	}
	if len(rows) == 1 {
		row, _, _ := bytes.Cut(lineOf(rows[0]), []byte(`,"passkey"`))
		b.WarnOnce(string(row), "the tracker refused a row of the site", "row", fmt.Sprintf("%.120s", row), "error", err)
		return nil
	}
	if err := importWhatFits(b, rows[:len(rows)/2], lineOf, send); err != nil {
		return err
	}
	return importWhatFits(b, rows[len(rows)/2:], lineOf, send)
}

// importLines sends up to importLinesMax lines.
func (b *Bridge) importLines(ctx context.Context, lines [][]byte) error {
	return importWhatFits(b, lines, bytes.Clone, func(lines [][]byte) error {
		return b.asHolder(ctx, func(ctx context.Context) error { return b.API.Import(ctx, bytes.Join(lines, nil)) })
	})
}

// oneLine makes a site's name for something into one that the tracker takes.
func oneLine(name string) string {
	const runesMax = 255
	return fmt.Sprintf("%.*s", runesMax, strings.Join(strings.FieldsFunc(strings.ToValidUTF8(name, "?"), unicode.IsControl), " "))
}

func (m Member) line() []byte {
	m.Name = oneLine(m.Name)
	return line("member", m, "")
}

func (t Torrent) line() []byte {
	t.Name, t.Size = oneLine(t.Name), max(model.UnknownShape.Size, t.Size)
	more := fmt.Sprintf(`,"piece_length":%d,"deleted":false`, model.UnknownShape.PieceLength)
	if t.disowned && t.Owner == 0 {
		more += `,"owner":0`
	}
	return line("torrent", t, more)
}

// PutMember adds or changes a member for a call of the site, which vouches for the named fields.
func (b *Bridge) PutMember(ctx context.Context, m *Member, named ...string) error {
	said := fieldsOf(m).only(named...)
	return b.called(ctx, MemberPath(m.ID), said, func(ctx context.Context) error {
		if said["passkey"] == nil { // a line would bring back one that is being replaced
			if err := b.Patch(ctx, MemberPath(m.ID), said); !HasStatus(err, http.StatusNotFound) {
				return err
			}
		}
		return b.API.Import(ctx, m.line())
	})
}

// PutTorrent is PutMember for a torrent. A file that cannot be read yet is left to the reconciler.
func (b *Bridge) PutTorrent(ctx context.Context, t *Torrent, named ...string) error {
	said := fieldsOf(t).only(named...)
	maps.Copy(said, fieldsOf(presence{Deleted: false}))
	return b.called(ctx, TorrentPath(t.InfoHash), said, func(ctx context.Context) error {
		err := b.importTorrent(ctx, *t)
		if err == nil {
			b.Warn(ctx, "a torrent's file was not uploaded", b.uploadFile(ctx, t))
		}
		return err
	})
}

func (b *Bridge) importTorrent(ctx context.Context, t Torrent) error {
	if t.Snatches > 0 && !b.needsSnatches(ctx, t.InfoHash) {
		t.Snatches = 0
	}
	return b.API.Import(ctx, t.line())
}

// needsSnatches reports whether the tracker lacks a torrent, and no restore is the cause. After one,
// the site's count holds snatches that clients will report again.
func (b *Bridge) needsSnatches(ctx context.Context, hash model.InfoHash) bool {
	var tracked presence
	if err := b.Get(ctx, TorrentPath(hash), &tracked); !tracked.Deleted && !HasStatus(err, http.StatusNotFound) {
		return false
	}
	rules, err := b.Rules(ctx)
	return err == nil && !rules.AfterRestore
}

// Change sets some fields of a member, a torrent or the settings for a call of the site.
// Like the sites' own trackers it passes over one that is unknown.
func (b *Bridge) Change(ctx context.Context, path string, change any) error {
	return ignoreUnknown(b.called(ctx, path, fieldsOf(change), func(ctx context.Context) error { return b.Patch(ctx, path, change) }))
}

// DeleteTorrent unregisters a torrent for a call of the site.
func (b *Bridge) DeleteTorrent(ctx context.Context, hash model.InfoHash, reason string) error {
	return b.called(ctx, TorrentPath(hash), fieldsOf(presence{Deleted: true}), func(ctx context.Context) error { return b.deleteTorrent(ctx, hash, reason) })
}

func (b *Bridge) deleteTorrent(ctx context.Context, hash model.InfoHash, reason string) error {
	return ignoreUnknown(b.API.JSON(ctx, http.MethodDelete, TorrentPath(hash), map[string]string{"reason": reason}, nil))
}

// PutToken grants or removes a token for a call of the site.
func (b *Bridge) PutToken(ctx context.Context, token Token) error {
	return b.called(ctx, token.Path(), fieldsOf(map[string]bool{"remove": token.Remove}), func(ctx context.Context) error { return b.putTokens(ctx, []Token{token}) })
}

func (b *Bridge) putTokens(ctx context.Context, tokens []Token) error {
	for chunk := range slices.Chunk(tokens, tokensMax) {
		if err := b.API.JSON(ctx, http.MethodPost, "/v1/freeleech-tokens", map[string]any{"tokens": chunk}, nil); err != nil {
			return err
		}
	}
	return nil
}

// TrackerTokens lists the tracker's tokens.
func (b *Bridge) TrackerTokens(ctx context.Context) ([]Token, error) {
	return list[Token](ctx, b, "/v1/freeleech-tokens", "tokens")
}

func ignoreUnknown(err error) error {
	if HasStatus(err, http.StatusNotFound) {
		return nil
	}
	return err
}

// uploadFile reads only inside the folder, whatever name the site's table gives.
func (b *Bridge) uploadFile(ctx context.Context, t *Torrent) error {
	file, err := os.OpenInRoot(b.Torrents, t.File)
	if err != nil {
		return err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err == nil {
		_, err = b.API.Do(ctx, http.MethodPut, TorrentPath(t.InfoHash)+"?keep_deleted=true", client.TypeTorrent, content)
	}
	return err
}

// Rules is the part of GET /v1/policy that a bridge reads.
type Rules struct {
	Settings
	Enforcement    model.Enforcement `json:"enforcement"`
	Level          model.Level       `json:"feature_level"`
	OwnerUpPercent int               `json:"owner_up_percent"`

	MovingIn           bool  `json:"moving_in"`
	AfterRestore       bool  `json:"after_restore"`
	Loading            bool  `json:"loading"`
	TransferFeed       bool  `json:"transfer_feed"`
	Lineage            int64 `json:"lineage"`
	ConvictionsPaused  bool  `json:"convictions_paused"`
	RestoredToMs       int64 `json:"restored_to"`
	UpPercent          int64 `json:"up_percent"`
	DownPercent        int64 `json:"down_percent"`
	UpFromBackup       bool  `json:"up_percent_from_backup"`
	DownFromBackup     bool  `json:"down_percent_from_backup"`
	WindowMs           int64 `json:"window_ms"`
	IntervalMs         int64 `json:"interval_ms"`
	AnnounceIntervalMs int64 `json:"announce_interval_ms"`
}

func (r *Rules) agreesWith(prices *SitePrices) bool {
	return prices == nil || *prices == SitePrices{Percentages{int(r.UpPercent), int(r.DownPercent)}, r.OwnerUpPercent}
}

// Rules reads the tracker's. AnnounceIntervalMs is never zero.
func (b *Bridge) Rules(ctx context.Context) (rules Rules, _ error) {
	err := b.Get(ctx, "/v1/policy", &rules)
	if rules.AnnounceIntervalMs == 0 {
		rules.AnnounceIntervalMs = rules.IntervalMs
	}
	return rules, err
}

// PeerList is the live peers of a member or a torrent.
type PeerList struct {
	Seeding  int          `json:"seeding"`
	Leeching int          `json:"leeching"`
	Peers    []PeerChange `json:"peers"`
}
