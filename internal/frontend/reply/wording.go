package reply

import (
	"strings"

	"github.com/lanternhold/lanternhold/internal/removal"
)

// Members run tools that delete a torrent, with its files, once its tracker's message has one of certain
// phrases. Only Unregistered may send a message that reads so. See journal/refusal-wording.md.

// disclaimer makes each of the tools spare the torrent. tqm takes "bad request" for an outage, and the
// others spare whatever mentions a passkey.
const disclaimer = " (a bad request, and no fault of the torrent or the passkey)"

// ReadsAsRemoved reports whether a member's clean-up tool may take a message to say that the site has removed the torrent.
func ReadsAsRemoved(message string) bool {
	return !strings.HasSuffix(message, disclaimer) && removal.PhraseIn(message) != ""
}

// harmless returns a message that does not read as a removal. The tracker's own texts avoid the phrases, but the refusal of
// a malformed "uploaded" must name that parameter, and a shard's refusal may be another release's.
func harmless(message string) string {
	if ReadsAsRemoved(message) {
		return message + disclaimer
	}
	return message
}
