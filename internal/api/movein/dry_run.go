package movein

import (
	"bytes"
	"context"
	"errors"
	"net/http"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/trace"
)

// DryRun is what loading would do.
type DryRun struct {
	api.ImportPreview
	Files        int      `json:"new_torrent_files"`
	AddedByFiles int      `json:"torrents_added_by_files"`
	Skipped      []string `json:"skipped"`

	// These are declared by earlier requests, of which the cluster has kept nothing.
	members  map[model.MemberID]bool
	torrents map[model.InfoHash]bool
}

// NewDryRun returns an empty one.
func NewDryRun() *DryRun {
	return &DryRun{ImportPreview: api.ImportPreview{Fields: map[string]int{}}, members: map[model.MemberID]bool{}, torrents: map[model.InfoHash]bool{}}
}

func (l *Loader) sendLines(ctx context.Context, body []byte, more bool) (api.Imported, error) {
	if l.DryRun == nil {
		return l.importLines(ctx, body, more)
	}
	preview, err := api.PreviewImport.Call(ctx, l.Client, &api.Lines{Body: l.DryRun.withoutDependents(body)})
	l.DryRun.Add(&preview)
	return preview.Lines, err
}

// withoutDependents counts and blanks the balances and peers that rest on an earlier request.
func (d *DryRun) withoutDependents(body []byte) []byte {
	texts := bytes.Split(body, []byte("\n"))
	var members []model.MemberID
	var torrents []model.InfoHash
	for line, err := range trace.Lines(bytes.NewReader(body)) {
		switch {
		case err != nil: // the cluster says what is wrong
		case line.Type == trace.TypeMember:
			members = append(members, line.Member.ID)
		case line.Type == trace.TypeTorrent:
			torrents = append(torrents, line.Torrent.InfoHash)
		case line.Type == trace.TypeBalance && d.members[line.Balance.Member]:
			d.Lines.Balances, texts[line.Number-1] = d.Lines.Balances+1, nil
		case line.Type == trace.TypePeer && (d.members[line.Announce.Member] || d.torrents[line.Announce.InfoHash]):
			d.Lines.Peers, texts[line.Number-1] = d.Lines.Peers+1, nil
		}
	}
	for _, id := range members {
		d.members[id] = true
	}
	for _, hash := range torrents {
		d.torrents[hash] = true
	}
	return bytes.Join(texts, []byte("\n"))
}

func (l *Loader) sendFile(ctx context.Context, upload *api.TorrentUpload) (warning string, _ error) {
	if l.DryRun == nil {
		torrent, err := api.PutTorrent.Call(ctx, l.Client, upload)
		return torrent.Warning, err
	}
	torrent, err := api.GetTorrent.Call(ctx, l.Client, &upload.TorrentRef)
	refusal, refused := errors.AsType[*client.Error](err)
	unknown, declared := refused && refusal.Status == http.StatusNotFound, l.DryRun.torrents[upload.InfoHash]
	mayAdd, mayRevive := declared || !upload.KnownOnly, declared && l.Revive || !upload.KeepDeleted
	switch {
	case err != nil && (!unknown || !mayAdd):
		return "", err
	case torrent.Deleted && !mayRevive:
		return "", &client.Error{Status: http.StatusConflict}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if !torrent.HasFile {
		l.DryRun.Files++
	}
	if (unknown || torrent.Deleted) && !declared {
		l.DryRun.AddedByFiles++
	}
	return "", nil
}
