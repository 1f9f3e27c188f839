package api_test

import (
	"crypto/sha1"
	"errors"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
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

func TestAnAnnounceBringsThePaddingOfItsTorrentsFile(t *testing.T) {
	if got := start(t).uploadPadded()(); got != paddingBytes {
		t.Errorf("the padding is %d bytes", got)
	}
}

func TestThePaddingOfAnEarlierLevelsFileIsReadAfterTheSwitch(t *testing.T) {
	s := startAtLevel4(t)
	padding := s.uploadPadded()
	if err := s.Service.ReadStoredPadding(s.Context()); err != nil || padding() != 0 {
		t.Fatalf("level 4 has a padding of %d bytes, %v", padding(), err)
	}
	err := directory.RaiseToLevel5.Do(s.Engine.Caller(), directory.Act{}, &codec.Empty{})
	if err = errors.Join(err, s.Service.ReadStoredPadding(s.Context())); err != nil || padding() != paddingBytes {
		t.Errorf("the padding is %d bytes, %v", padding(), err)
	}
	if _, more := s.Service.Directory.FilesOfUnknownPadding(1); more {
		t.Error("the files would be read again")
	}
}
