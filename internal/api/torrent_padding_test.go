package api_test

import (
	"crypto/sha1"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

const paddingBytes = 15_384

// uploadPadded registers two files with a pad file between them, and returns the padding that an announce then brings to its shard.
func (s site) uploadPadded() (padding func() int64) {
	info := "d5:filesld6:lengthi1000e4:pathl1:aeed4:attr1:p6:lengthi15384e4:pathl4:.pad1:1eed6:lengthi1000e4:pathl1:beee" +
		"4:name1:n12:piece lengthi16384e6:pieces40:" + strings.Repeat("x", 40) + "e"
	padded := model.InfoHash(sha1.Sum([]byte(info)))
	s.want("PUT /v1/torrents/"+padded.String(), "d4:info"+info+"e", 200, "")
	return func() int64 {
		var row directory.Torrent
		var arrived model.Announce
		stored, _, _ := s.Service.Directory.Torrent(padded)
		terms, err := s.Service.Directory.Terms(1, padded)
		if err != nil || codec.Decode(codec.Encode(&stored), &row) != nil || row != stored || codec.Decode(codec.Encode(&model.Announce{Terms: terms}), &arrived) != nil {
			s.Fatalf("the torrent or its terms are lost, %v", err)
		}
		return arrived.Terms.Padding
	}
}

func (s site) uploadPaddedBeforeLevel5() (padding func() int64) {
	padding = s.uploadPadded()
	if err := directory.RaiseToLevel5.Do(s.Engine.Caller(), directory.Act{}, &codec.Empty{}); err != nil {
		s.Fatal(err)
	}
	return padding
}

func TestAnAnnounceBringsThePaddingOfItsTorrentsFile(t *testing.T) {
	upgraded := startAtLevel4(t)
	upgraded.uploadPaddedBeforeLevel5()
	for _, s := range []site{start(t), upgraded} {
		if got := s.uploadPadded()(); got != paddingBytes {
			t.Errorf("the padding is %d bytes", got)
		}
	}
}

func TestKnownBugThePaddingOfAnEarlierLevelsFileIsUnknown(t *testing.T) {
	got := startAtLevel4(t).uploadPaddedBeforeLevel5()()
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: paddingBytes, Worst: 0}, "the padding is %d bytes", got)
}
