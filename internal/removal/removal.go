// Package removal knows the phrases for which members' clean-up tools delete a torrent, with its files, when
// they stand in its tracker's message. See journal/refusal-wording.md.
package removal

import "strings"

// phrases are what tqm, qui or qbit_manage look for, in any case and within longer words too.
// One that contains another is left out.
var phrases = []string{
	"dead", "dupe", "grab internal", "i'm sorry dave", "infohash not found", "internal available", "não registrado",
	"nem található", "nicht gefunden", "nicht registriert", "existiert nicht", "not authorized for use", "not exist",
	"not registered", "nuked", "other:", "pack is available", "packs are available", "problem with description",
	"problem with file", "problem with pack", "repack available", "retitled", "season pack", "specifically banned",
	"torrent banned", "torrent deleted", "torrent has been deleted", "torrent has been rejected", "torrent introuvable",
	"torrent is not found", "torrent not found", "trump", "truncated", "unknown", "unregistered", "upgraded", "uploaded",
}

// PhraseIn returns such a phrase of a message, or nothing.
func PhraseIn(message string) string {
	lower := strings.ToLower(message)
	for _, phrase := range phrases {
		if strings.Contains(lower, phrase) {
			return phrase
		}
	}
	return ""
}
