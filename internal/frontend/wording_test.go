package frontend

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/frontend/reply"
)

// messageSources are the files whose texts can reach a client.
var messageSources = []string{
	"*.go", "query/*.go", "port/head.go", "port/proxy_protocol.go",
	"../core/directory/authorize.go", "../core/directory/agents.go", "../core/directory/bans.go", "../core/directory/status.go",
	"../core/torrent/account/count.go", "../core/torrent/identity/quota.go",
}

// The test reads the source, so that a new message is checked without anyone having to list it.
func TestOnlyAnUnregisteredTorrentIsWordedAsRemoved(t *testing.T) {
	var sentences int
	for _, pattern := range messageSources {
		paths, _ := filepath.Glob(pattern)
		if len(paths) == 0 {
			t.Errorf("no file matches %s", pattern)
		}
		for _, path := range paths {
			if strings.HasSuffix(path, "_test.go") || path == "metrics.go" {
				continue
			}
			for _, text := range sentencesIn(t, path) {
				if sentences++; reply.ReadsAsRemoved(text) != (text == directory.ErrUnregistered.Error()) {
					t.Errorf("%s: %q reads as removed: %t", path, text, reply.ReadsAsRemoved(text))
				}
			}
		}
	}
	if sentences < 40 {
		t.Errorf("only %d texts were found", sentences)
	}
}

// sentencesIn returns a Go file's string literals of several words.
func sentencesIn(t *testing.T, path string) (texts []string) {
	file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
	if err != nil {
		t.Fatal(err)
	}
	for node := range ast.Preorder(file) {
		if literal, ok := node.(*ast.BasicLit); ok && literal.Kind == token.STRING && strings.Contains(literal.Value, " ") {
			text, _ := strconv.Unquote(literal.Value)
			texts = append(texts, text)
		}
	}
	return texts
}

func TestNeitherAClientNorStaffMakeARefusalReadAsRemoved(t *testing.T) {
	const planted = "dupe"
	f := start(t)
	expect := func(target, part string, removed bool) {
		t.Helper()
		_, rest, _ := strings.Cut(f.expect(target, 200, part), "d14:failure reason")
		length, rest, _ := strings.Cut(rest, ":")
		n, err := strconv.Atoi(length)
		if err != nil || reply.ReadsAsRemoved(rest[:n]) != removed {
			t.Errorf("%s is told %q", target, rest)
		}
	}
	expect(strings.Replace(announce, "0123", planted, 1), "passkey", false)
	expect(strings.Replace(announce, passkey, planted, 1), "passkey", false)
	expect(announce+"&event="+planted+"&event=dead", "event: ", false)
	for _, field := range []string{"info_hash", "peer_id", "port", "uploaded", "downloaded"} {
		expect(strings.Replace(announce, field+"=", field+"="+planted, 1), field+": ", false)
		expect(strings.Replace(announce, field+"=", planted+"=", 1), field+": ", false)
	}
	expect(strings.Replace(announce, hashA, hashB, 1), "unregistered torrent", true)

	decree(f, directory.ChangeRules, directory.RulesChange{Level2Rules: directory.Level2Rules{DeniedClients: &[]string{planted}}})
	expect(strings.Replace(announce, "-LT2", planted, 1), "deny list", false)
	target, err := directory.ParseBanTarget("127.0.0.1")
	if err != nil {
		t.Fatal(err)
	}
	decree(f, directory.AddBan, directory.Ban{Target: target, Reason: planted})
	expect(announce, "banned", false)
	decree(f, directory.DeleteTorrent, directory.Deletion{InfoHash: model.InfoHash([]byte(hashA)), Reason: "wrong tags"})
	expect(announce, "unregistered torrent: wrong tags", true)
}
