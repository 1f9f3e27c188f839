package reply

import (
	"slices"
	"strings"
)

// Members run tools that delete a torrent, with its files, once its tracker's message has one of certain
// phrases. Only Unregistered may send a message that reads so. See journal/refusal-wording.md.

// removalPhrases are what tqm, qui or qbit_manage look for, in any case and within longer words too.
// One that contains another is left out.
var removalPhrases = []string{
	"dead", "dupe", "grab internal", "i'm sorry dave", "infohash not found", "internal available", "não registrado",
	"nem található", "nicht gefunden", "nicht registriert", "existiert nicht", "not authorized for use", "not exist",
	"not registered", "nuked", "other:", "pack is available", "packs are available", "problem with description",
	"problem with file", "problem with pack", "repack available", "retitled", "season pack", "specifically banned",
	"torrent banned", "torrent deleted", "torrent has been deleted", "torrent has been rejected", "torrent introuvable",
	"torrent is not found", "torrent not found", "trump", "truncated", "unknown", "unregistered", "upgraded", "uploaded",
}

// disclaimer makes each of the tools spare the torrent. tqm takes "bad request" for an outage, and the
// others spare whatever mentions a passkey.
const disclaimer = " (a bad request, and no fault of the torrent or the passkey)"

// ReadsAsRemoved reports whether a member's clean-up tool may take a message to say that the site has removed the torrent.
func ReadsAsRemoved(message string) bool {
	lower := strings.ToLower(message)
	return !strings.HasSuffix(message, disclaimer) &&
		slices.ContainsFunc(removalPhrases, func(phrase string) bool { return strings.Contains(lower, phrase) })
}

// harmless returns a message that does not read as a removal. The tracker's own texts avoid the phrases, but the refusal of
// a malformed "uploaded" must name that parameter, and a shard's refusal may be another release's.
func harmless(message string) string {
	if ReadsAsRemoved(message) {
		return message + disclaimer
	}
	return message
}
