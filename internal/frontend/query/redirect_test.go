package query

import (
	"math/rand/v2"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

var ticket = model.ReceiptOf([]byte("\xfb\xff a ticket"))

func location(t *testing.T, target, peerID string) string {
	t.Helper()
	parsed, err := ParseTarget([]byte(target))
	if err != nil || parsed.Action != ActionAnnounce {
		t.Fatalf("%q is no announce: %v", target, err)
	}
	return string(parsed.AppendLocation(nil, new(model.PeerID([]byte(peerID+"00000000000000000"))), &ticket))
}

// expectRepeat checks that followed is the announce first with the ticket.
func expectRepeat(t *testing.T, first, followed string) {
	t.Helper()
	var announces [2]model.Announce
	for i, target := range []string{first, followed} {
		parsed, err := ParseTarget([]byte(target))
		if err == nil {
			_, err = Announce(parsed.Query, source, &announces[i])
		}
		if err != nil || parsed.Action != ActionAnnounce || string(parsed.Passkey[:]) != passkey {
			t.Fatalf("%q reads as %+v: %v", target, parsed, err)
		}
	}
	if announces[0].Ticket = ticket; announces[0] != announces[1] {
		t.Fatalf("%q does not repeat %q", followed, first)
	}
}

var urlForms = []string{
	"/" + passkey + "/announce?", "/announce/" + passkey + "?", "/a/b/" + passkey + "/announce.php/?", "/announce.php?passkey=" + passkey + "&",
	"/announce?passkey=" + passkey + "?", "/announce/?torrent_pass=" + passkey + "&", "/announce/other:x?passkey=" + passkey + "&",
	"//evil.example/" + passkey + "/announce?", "/\\evil.example/announce/" + passkey + "?", "/announce/" + passkey + "?next=http://evil.example/&",
}

func TestEveryClientComesBackWithItsTicket(t *testing.T) {
	for _, form := range urlForms {
		for _, client := range []string{"-LT", "A2-", "-TR", "-XX"} {
			first := form + plain
			reference := location(t, first, client)
			parsed, err := url.Parse(reference)
			if err != nil || parsed.Host != "" || parsed.Scheme != "" {
				t.Fatalf("%q leaves the host: %v", reference, err)
			}
			path, _, _ := strings.Cut(first, "?")
			expectRepeat(t, first, path[:strings.LastIndexByte(path, '/')+1]+reference) // as libtorrent and aria2 resolve it
			if parsed.Path == "" {
				expectRepeat(t, first, path+reference) // as RFC 3986 does
			}
		}
	}
}

func TestALocationKeepsThePathThatAProxyHasRewritten(t *testing.T) {
	asked, _ := url.Parse("https://tracker.example/t/" + passkey + "/go?" + plain)
	followed, err := asked.Parse(location(t, "/internal/announce/"+passkey+"?"+plain, "-XX"))
	if err != nil || followed.Scheme != asked.Scheme || followed.Host != asked.Host || followed.Path != asked.Path {
		t.Errorf("%v leads to %v: %v", asked, followed, err)
	}
}

// No relative reference keeps the last segment for a client that drops it, and the node does not know that segment.
func TestKnownBugARedirectLeadsNowhereBehindAProxyThatRenamesTheLastSegment(t *testing.T) {
	asked, _ := url.Parse("https://tracker.example/" + passkey + "/go?" + plain)
	followed, err := asked.Parse(location(t, "/"+passkey+"/announce?"+plain, "-qB"))
	if err != nil {
		t.Fatal(err)
	}
	knownbug.ExpectUnsized(t, followed.Path == asked.Path, "%s leads to %s", asked.Path, followed.Path)
}

func TestNoByteOfARequestEscapesItsLocation(t *testing.T) {
	harmless, random := regexp.MustCompile(`^[\w.]*\?[\w%&=+?.~-]*$`), rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		raw := make([]byte, 20)
		for i := range raw {
			raw[i] = byte(random.IntN(256))
		}
		hash := strings.NewReplacer("%", "\r", "&", "#").Replace(string(raw))
		first := urlForms[random.IntN(len(urlForms))] + strings.Replace(plain, hashParam, "info_hash="+hash, 1)
		reference := location(t, first, []string{"-qB", "-XX"}[random.IntN(2)])
		if !harmless.MatchString(reference) {
			t.Fatalf("%q gives %q", first, reference)
		}
		path, _, _ := strings.Cut(first, "?")
		expectRepeat(t, first, path[:strings.LastIndexByte(path, '/')+1]+reference)
	}
}

func TestOnlyATicketMakesAFolderAnAnnounce(t *testing.T) {
	for _, target := range []string{"/" + passkey + "/?" + plain, "/" + passkey + "/?" + plain + "&ticket=1", "/x?passkey=" + passkey + "&ticket=" + string(ticket.Append(nil))} {
		if parsed, err := ParseTarget([]byte(target)); err != nil || parsed.Action != ActionNone {
			t.Errorf("%q reads as %+v: %v", target, parsed, err)
		}
	}
}

func TestASecondQuestionMarkEndsAPair(t *testing.T) {
	want := "/announce/" + passkey + "?" + plain
	for _, form := range []string{
		"/announce.php?passkey=" + passkey + "?", "/announce?a=b?passkey=" + passkey + "&", "/announce/" + passkey + "??",
		"/announce/" + passkey + "?compact=1?", "/announce/" + passkey + "?flag?", "/announce?torrent_pass=" + passkey + "?",
	} {
		expectRepeat(t, want, form+plain+"&ticket="+string(ticket.Append(nil)))
	}
	var a model.Announce
	const hash = "?port=1?aaaaaaaaaaaa"
	if _, err := Announce([]byte(strings.Replace(plain, hashParam, "info_hash="+hash, 1)), source, &a); err != nil || string(a.InfoHash[:]) != hash {
		t.Errorf("a raw hash reads as %q: %v", a.InfoHash[:], err)
	}
}
