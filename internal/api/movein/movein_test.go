package movein

import (
	"crypto/sha1"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func write(t *testing.T, path, content string) string {
	t.Helper()
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestALongFileReportsItsOwnLineNumbers(t *testing.T) {
	const count = requestLines + 10
	site := apitest.Start(t)
	var lines strings.Builder
	for id := 1; id <= count; id++ {
		fmt.Fprintf(&lines, `{"type":"member","id":%d,"passkey":"%032d"}`+"\r\n", id, id)
	}
	for _, c := range []struct {
		last, want string
		members    int
	}{
		{`{"type":"member","id":0}`, fmt.Sprintf("line %d: id", count+1), 0},
		{fmt.Sprintf(`{"type":"member","id":99999,"passkey":"%032d"}`, 1), fmt.Sprintf("line %d: passkey", count+1), requestLines},
		{"", "<nil>", count},
	} {
		loader := Loader{Client: site.Client}
		err := loader.Load(t.Context(), write(t, filepath.Join(t.TempDir(), "site.jsonl"), lines.String()+c.last))
		if members, _ := site.Engine.Directory().Size(); !strings.Contains(fmt.Sprint(err), c.want) || members != c.members || loader.Report().Members != members {
			t.Errorf("got %v with %d members, want %q with %d", err, members, c.want, c.members)
		}
	}
}

func TestAFolderLoadsDespiteABadFile(t *testing.T) {
	site, folder := apitest.Start(t), t.TempDir()
	for i, name := range []string{"1.torrent", "deep/er/2.TORRENT", "3.txt"} {
		write(t, filepath.Join(folder, name), fmt.Sprintf("d4:infod6:lengthi%de4:name1:a12:piece lengthi16e6:pieces20:%020dee", i+1, 0))
	}
	write(t, filepath.Join(folder, "bad.torrent"), "<html>")
	loader := Loader{Client: site.Client}
	err := loader.Load(t.Context(), folder)
	_, torrents := site.Engine.Directory().Size()
	if report := loader.Report(); err != nil || torrents != 2 || report.Files != 2 || len(report.Skipped) != 1 || !strings.Contains(report.Skipped[0], "bad.torrent") {
		t.Errorf("got %+v, %v", report, err)
	}
	for _, empty := range []string{t.TempDir(), write(t, filepath.Join(folder, "empty.jsonl"), "")} {
		if loader.Load(t.Context(), empty) == nil {
			t.Errorf("loading %s passed for a success", empty)
		}
	}
}

func TestAFolderIsFollowedThroughLinksAndPastWhatCannotBeRead(t *testing.T) {
	site, folder, elsewhere := apitest.Start(t), t.TempDir(), t.TempDir()
	for i, path := range []string{filepath.Join(folder, "z.torrent"), filepath.Join(elsewhere, "2.torrent")} {
		write(t, path, fmt.Sprintf("d4:infod6:lengthi%de4:name1:a12:piece lengthi16e6:pieces20:%020dee", i+1, 0))
	}
	for name, target := range map[string]string{"linked": elsewhere, "loop": folder, "unmounted": filepath.Join(elsewhere, "gone")} {
		if err := os.Symlink(target, filepath.Join(folder, name)); err != nil {
			t.Fatal(err)
		}
	}
	loader := Loader{Client: site.Client}
	err := loader.Load(t.Context(), folder)
	if report := loader.Report(); err != nil || report.Files != 2 || len(report.Skipped) != 1 || !strings.Contains(report.Skipped[0], "unmounted") {
		t.Errorf("got %+v, %v", report, err)
	}
}

func TestFilesThatASiteKeptReviveNothing(t *testing.T) {
	site, folder := apitest.Start(t), t.TempDir()
	var hashes []model.InfoHash
	var lines string
	for i := range 3 { // served, deleted here, and deleted before the move
		info := fmt.Sprintf("d6:lengthi%de4:name1:a12:piece lengthi16e6:pieces20:%020de", i+1, 0)
		write(t, filepath.Join(folder, fmt.Sprint(i, ".torrent")), "d4:info"+info+"e")
		hashes = append(hashes, sha1.Sum([]byte(info)))
		if i < 2 {
			lines += fmt.Sprintf(`{"type":"torrent","info_hash":"%s","size":9,"piece_length":9}`+"\n", hashes[i])
		}
	}
	export, deleted := write(t, filepath.Join(t.TempDir(), "site.jsonl"), lines), filepath.Join(folder, "1.torrent")
	load := func(loader *Loader, paths ...string) (_ Report, served string) {
		loader.Client = site.Client
		if err := loader.LoadAll(t.Context(), paths); err != nil {
			t.Fatal(err)
		}
		for i, hash := range hashes {
			if site.Engine.Directory().Serves(hash) == nil {
				served += fmt.Sprint(i)
			}
		}
		return loader.Report(), served
	}
	load(&Loader{}, export)
	apitest.Call(t, site, api.DeleteTorrent, api.TorrentDeletion{TorrentRef: api.TorrentRef{InfoHash: hashes[1]}})
	if r, served := load(&Loader{}, folder, export); served != "0" || r.Files != 1 || r.Unregistered != 2 || r.LeftDeleted != 1 || len(r.NotPrivate) != 1 {
		t.Errorf("served %q after %+v", served, r)
	}
	if r, served := load(&Loader{}, deleted); served != "0" || len(r.Skipped) != 1 || !strings.Contains(r.Skipped[0], "--revive") {
		t.Errorf("served %q after %+v", served, r)
	}
	if r, served := load(&Loader{Revive: true}, deleted); served != "01" {
		t.Errorf("served %q after %+v", served, r)
	}
}

func TestReviveWithLinesRevivesOnlyWhatTheyList(t *testing.T) {
	checkReviveWithLines(t, "")
	checkReviveWithLines(t, `,"deleted":null`)
}

func checkReviveWithLines(t *testing.T, more string) {
	site, folder := apitest.Start(t), t.TempDir()
	var hashes []model.InfoHash
	for i := range 2 {
		info := fmt.Sprintf("d6:lengthi%de4:name1:a12:piece lengthi16e6:pieces20:%020de", i+1, 0)
		write(t, filepath.Join(folder, fmt.Sprint(i, ".torrent")), "d4:info"+info+"e")
		hashes = append(hashes, sha1.Sum([]byte(info)))
	}
	if err := (&Loader{Client: site.Client}).LoadAll(t.Context(), []string{folder}); err != nil {
		t.Fatal(err)
	}
	for _, hash := range hashes {
		apitest.Call(t, site, api.DeleteTorrent, api.TorrentDeletion{TorrentRef: api.TorrentRef{InfoHash: hash}})
	}
	export := write(t, filepath.Join(t.TempDir(), "site.jsonl"), "\uFEFF"+fmt.Sprintf(`{"type":"torrent","info_hash":"%s","size":1,"piece_length":16,"freeleech":true,"site_id":7%s}`, hashes[0], more))
	if err := (&Loader{Client: site.Client, Revive: true}).LoadAll(t.Context(), []string{folder, export}); err != nil {
		t.Fatal(err)
	}
	if listed, other := site.Engine.Directory().Serves(hashes[0]), site.Engine.Directory().Serves(hashes[1]); listed != nil || other == nil {
		t.Errorf("the listed torrent gets %v, and the other %v", listed, other)
	}
	if revived, _, _ := site.Engine.Directory().Torrent(hashes[0]); !revived.Freeleech || revived.SiteID != 7 || !revived.HasPieces() {
		t.Errorf("the listed torrent is %+v", revived)
	}
}

func TestALaterRequestOfAnImportUndoesNoChangeSinceItsFirst(t *testing.T) {
	const line, last = `{"type":"member","id":%d,"passkey":"%032[1]d"}` + "\n", requestLines + 1
	site, dir := apitest.Start(t), t.TempDir()
	var lines strings.Builder
	for id := 1; id <= last; id++ {
		fmt.Fprintf(&lines, line, id)
	}
	paths, ended := []string{write(t, filepath.Join(dir, "long"), lines.String()), filepath.Join(dir, "pipe")}, make(chan error, 1)
	if err := syscall.Mkfifo(paths[1], 0o600); err != nil {
		t.Fatal(err)
	}
	go func() { ended <- (&Loader{Client: site.Client}).LoadAll(t.Context(), paths) }()
	pipe, err := os.OpenFile(paths[1], os.O_WRONLY, 0) // it opens once the first file is imported
	if err != nil {
		t.Fatal(err)
	}
	reset := strings.Repeat("f", 32)
	if err := site.Client.JSON(t.Context(), http.MethodPatch, "/v1/members/7", map[string]string{"passkey": reset}, nil); err != nil {
		t.Error(err)
	}
	fmt.Fprint(pipe, fmt.Sprintf(line, last), fmt.Sprintf(line, 7)) // the import's own write is no later one
	pipe.Close()
	if err := <-ended; !strings.Contains(fmt.Sprint(err), "line 2: a later request has written member 7") {
		t.Errorf("the import says %v", err)
	}
	if _, err := site.Client.Do(t.Context(), http.MethodGet, "/v1/passkeys/"+reset, "", nil); err != nil {
		t.Errorf("the new passkey: %v", err)
	}
}
