package api_test

import (
	"crypto/sha1"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/torrentfile"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/fsm/fsmtest"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/offline/backtest"
)

func torrentLineWith(fields string) string {
	return fmt.Sprintf(`{"type":"torrent","info_hash":"%s","size":1,"piece_length":1%s}`+"\n", hash, fields)
}

func TestAnImportSetsTheRulesThatItNamesAndKeepsTheRest(t *testing.T) {
	s := start(t)
	torrent := "GET /v1/torrents/" + hash.String()
	member := strings.Replace(memberLine(1), "}", `,"can_leech":false,"disabled":true,"up_percent":200,"down_percent":0}`, 1)
	for _, lines := range []string{member + torrentLineWith(`,"freeleech":true,"neutral":true,"up_percent":150`), memberLine(1) + torrentLineWith("")} {
		s.want("POST /v1/import", lines, 200, "")
		s.want("GET /v1/members/1", "", 200, `"up_percent":200,"down_percent":0,"can_leech":false,"disabled":true`)
		s.want(torrent, "", 200, `"up_percent":150,"down_percent":100,"freeleech":true,"neutral":true`)
	}
	s.want("POST /v1/import", torrentLineWith(`,"freeleech":false,"neutral":false`), 200, "")
	s.want(torrent, "", 200, `"freeleech":false,"neutral":false`)
	s.want("POST /v1/import", torrentLineWith(`,"up_percent":1001`), 400, "line 1: up_percent")
	s.want("POST /v1/import", torrentLineWith(`,"deleted":true`), 400, "line 1: deleted")

	s.want("DELETE /v1/torrents/"+hash.String(), "", 200, "")
	s.want("POST /v1/import", torrentLineWith(""), 200, `"left_deleted":1`)
	s.want(torrent, "", 200, `"deleted":true`)
	s.want("POST /v1/import", torrentLineWith(`,"deleted":false`), 200, `"torrents":1`)
	s.want(torrent, "", 200, `"deleted":false`)
}

func TestASecondUploadHasPlainRules(t *testing.T) {
	s := start(t)
	path := "/v1/torrents/" + hash.String()
	s.want("PATCH "+path, `{"freeleech":true,"up_percent":200}`, 200, "")
	s.want("PUT /v1/members/2/freeleech/"+hash.String(), "{}", 200, "")
	s.want("DELETE "+path, "", 200, "")
	s.want("PUT "+path, torrentFile, 200, `"up_percent":100,"down_percent":100,"freeleech":false`)
	s.trade()
	if charged := call(s, api.GetMember, api.MemberRef{ID: 2}).Charged; charged != torrentBytes {
		t.Errorf("charged %d", charged)
	}
}

func TestRegisteringAFileWithoutASourceGivesAWarning(t *testing.T) {
	s := start(t)
	const warned, plain = `"private":true,"warning":"the file has no source field`, `"private":true}`
	for source, want := range map[string]string{"": warned, "6:source0:": warned, "6:source3:RED": plain, "6:sourcei7e": plain} {
		info := fmt.Sprintf("d6:lengthi1e12:piece lengthi1e6:pieces20:%020d7:privatei1e%se", 0, source)
		s.want("PUT /v1/torrents/"+model.InfoHash(sha1.Sum([]byte(info))).String(), "d4:info"+info+"e", 200, want)
	}
}

func TestThePrivateFlagIsRecordedAlsoForStoredFiles(t *testing.T) {
	s := start(t)
	for i, c := range []struct{ flag, want string }{{"7:privatei1e6:source1:S", `"private":true}`}, {"", `"private":false,"warning":"the file lacks private=1`}} {
		for _, stored := range []bool{false, true} {
			info := fmt.Sprintf("d6:lengthi1e7:comment5:%d%4.4v12:piece lengthi1e6:pieces20:%020d%se", i, fmt.Sprint(stored), 0, c.flag)
			file, path := "d4:info"+info+"e", "/v1/torrents/"+model.InfoHash(sha1.Sum([]byte(info))).String()
			if stored {
				s.storeWithoutPrivacy(file)
			}
			s.want("PUT "+path, file, 200, c.want)
			s.want("GET "+path, "", 200, strings.TrimSuffix(c.want, "}"))
		}
	}
}

// storeWithoutPrivacy stores a file as level 1 does, and lets the cluster catch up on it.
func (s site) storeWithoutPrivacy(content string) {
	file, err := torrentfile.Parse([]byte(content))
	file.Privacy = directory.PrivacyUnknown
	if err := errors.Join(err, directory.PutFile.Do(s.Engine.Caller(), directory.Act{}, &file)); err != nil {
		s.Fatal(err)
	}
	s.want("GET /v1/torrents/"+file.InfoHash.String(), "", 200, `"private":null`)
	if err := s.Service.ReadStoredPrivacy(s.Context()); err != nil {
		s.Fatal(err)
	}
}

// directoryOnly is a cluster of which only the directory is used.
type directoryOnly struct {
	api.Cluster
	twins *fsmtest.Twins
}

func (directoryOnly) Barrier(fsm.Group) error { return nil }

func (c directoryOnly) Propose(group fsm.Group, command []byte) ([]byte, error) {
	return c.twins.Propose(group, command)
}

func TestAClusterOfAnEarlierReleaseTakesNoWriteBeforeItsSwitch(t *testing.T) {
	twins := fsmtest.New(func(archive fsm.Archive) fsm.StateMachine {
		return directory.New(model.FirstLevelPolicy(60_000, 60_000), archive)
	})
	local := twins.Leader.(*directory.Directory)
	service := api.New(api.Config{Layout: backtest.Layout.Fixed(), Cluster: directoryOnly{twins: twins}, Directory: local, OperatorToken: "t"})
	operator, err := service.Authenticate(directory.HashSecret("t"), false)
	if err != nil {
		t.Fatal(err)
	}
	for _, switched := range []bool{false, true} {
		_, err := api.Import.Run(service, operator, &api.Lines{Body: []byte(torrentLineWith(""))})
		if _, _, unknown := local.Torrent(hash); errors.Is(err, fsm.ErrUnavailable) == switched || (unknown == nil) != switched {
			t.Errorf("switched is %t: the import gave %v, and the lookup %v", switched, err, unknown)
		}
		if err := directory.RaiseTo(model.LevelMax).Do(twins, directory.Act{}, &codec.Empty{}); err != nil {
			t.Fatal(err)
		}
	}
}
