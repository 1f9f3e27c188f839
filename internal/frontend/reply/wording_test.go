package reply

import (
	"strings"
	"testing"
)

func TestWhatReadsAsARemoval(t *testing.T) {
	for message, want := range map[string]bool{
		"unknown passkey": true, "Unregistered torrent": true, "context deadline exceeded": true, "try another: 6881": true,
		"uploaded: missing": true, "this passkey is not valid": false, "downloaded: missing": false, "": false,
	} {
		if ReadsAsRemoved(message) != want || ReadsAsRemoved(harmless(message)) {
			t.Errorf("%q reads as removed: %t, and is sent as %q", message, ReadsAsRemoved(message), harmless(message))
		}
	}
}

func TestAMessageThatReadsAsARemovalIsSentWithWhatEachToolSpares(t *testing.T) {
	const message = "unknown command"
	for _, body := range [][]byte{Failure(nil, message), FailureFor(nil, message, 1), AddWarning([]byte("de"), message)} {
		if text := string(body); !strings.Contains(text, message) || !strings.Contains(text, "bad request") || !strings.Contains(text, "passkey") {
			t.Errorf("it is sent as %q", text)
		}
	}
	if got := string(Unregistered(nil, "unregistered torrent", 1)); got != "d14:failure reason20:unregistered torrent8:intervali1ee" {
		t.Errorf("a removal is sent as %q", got)
	}
}
