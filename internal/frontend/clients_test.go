package frontend

import (
	"errors"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
)

func TestARacerIsAskedBackWithinAMinute(t *testing.T) {
	f := start(t)
	body := f.expect(strings.Replace(announce, hashA, hashB, 1), 200, "unregistered torrent")
	if !regexp.MustCompile(`8:intervali([2-5]\d|60)ee$`).MatchString(body) {
		t.Errorf("got %q", body)
	}
}

func TestAPlusIsASpaceWhereOnlyThatNamesATorrent(t *testing.T) {
	const spaced = "cc cccccccccccccccc+"
	f := start(t)
	f.register(spaced)
	formEncoded := url.QueryEscape(spaced)
	f.expect(strings.Replace(announce, hashA, formEncoded, 1), 200, "10:incompletei1e")
	f.expect(announce, 200, "10:incompletei1e")
	f.expect("/scrape/"+passkey+"?info_hash="+formEncoded+"&info_hash="+hashA, 200, "20:"+spaced+"d8:", "20:"+hashA+"d8:")
	f.expect(strings.Replace(announce, hashA, "cc%2Bcccccccccccccccc%2B", 1), 200, "unregistered torrent")
}

func TestAnAnnounceThroughAnUnlistedProxyIsCountedAndReported(t *testing.T) {
	f := start(t)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+f.server.Addr().String()+announce, nil)
	if err != nil {
		t.Fatal(err)
	}
	request.Header.Set("X-Forwarded-For", "192.0.2.1")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	families, _ := f.registry.Gather()
	var reported float64
	for _, family := range families {
		if family.GetName() == "lanternhold_announces_misaddressed_total" {
			reported = family.GetMetric()[0].GetCounter().GetValue()
		}
	}
	if reported != 1 || f.submitted.Load() != 1 {
		t.Errorf("%v reported, %d submitted", reported, f.submitted.Load())
	}
}

func TestAHybridsSecondHashTakesAClientOverFromAnotherShard(t *testing.T) {
	const second = "dddddddddddddddddddd"
	f, hashes := start(t), [2]model.InfoHash{model.InfoHash([]byte(hashA)), model.InfoHash([]byte(second))}
	f.register(second)
	groups := [2]fsm.Group{f.server.layout.TorrentGroup(hashes[0]), f.server.layout.TorrentGroup(hashes[1])}
	report := func(hash, uploaded, want string) {
		f.expect(strings.NewReplacer(hashA, hash, "uploaded=0", "uploaded="+uploaded).Replace(announce), 200, want)
	}
	report(hashA, "0", "5:peers")
	_, err := directory.NameHybrids.Call(f.fakeCluster, fsm.Directory, &directory.Hybrids{{V1: hashes[0], V2: hashes[1]}})
	err = errors.Join(err, directory.DeleteTorrent.Do(f.fakeCluster, directory.Act{}, &directory.Deletion{InfoHash: hashes[0]}), f.Barrier(fsm.Directory))
	if err = errors.Join(err, pipeline.Unlist(f.fakeCluster, f.local, groups[0], new(model.UnlistingNumber))); err != nil || groups[0] == groups[1] {
		t.Fatal(groups, err)
	}
	report(hashA, "100", "unregistered torrent")
	report(second, "350", "5:peers")
	report(hashA, "400", "unregistered torrent")
	report(second, "1000", "5:peers")
	if first, other := f.uploaded(hashA), f.uploaded(second); first != 100 || other != 900 {
		t.Errorf("the hashes have counted %d and %d", first, other)
	}
}
