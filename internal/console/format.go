package console

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"html/template"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

var formats = template.FuncMap{
	"bytes":    func(n any) string { return model.FormatBytes(number(n)) },
	"count":    count,
	"percent":  func(part, whole any) string { return fmt.Sprintf("%.1f%%", share(part, whole)) },
	"share":    func(part, whole any) string { return fmt.Sprintf("%.2f%%", min(100, share(part, whole))) },
	"time":     func(ms int64) string { return time.UnixMilli(ms).UTC().Format("2 Jan 2006 15:04:05") },
	"duration": duration,
	"short":    short,
	"words":    words,
	"target":   targetOf,
	"detail":   detailOf,
	"less":     func(a, b int64) int64 { return a - b },
	"name":     fmt.Sprint,
	"sum":      model.Add,
	"under":    strings.HasPrefix,
	"has":      contains,
	"residual": residual,

	"corrections": corrections,
	"paid":        paid,
	"charged":     charged,
	// tens turns a natural log into factors of ten, the unit of a verdict's score.
	"tens": func(logE float64) string { return fmt.Sprintf("%.1f", max(0, logE)/math.Ln10) },
	// once tells one showing of a form from another.
	"once": rand.Text,
	"pair": func(a, b any) [2]any { return [2]any{a, b} },
}

func words(name any) string {
	return strings.NewReplacer("_", " ", ".", ": ").Replace(fmt.Sprint(name))
}

func short(hash model.InfoHash) string { return hash.String()[:10] }

// memberLabel is a member's name, if it has one, and its id.
func (c *console) memberLabel(id model.MemberID) string {
	return labelOf(id, c.service.Directory.MemberName(id))
}

func labelOf(id model.MemberID, name string) string {
	return strings.TrimSpace(fmt.Sprintf("%s #%d", name, id))
}

// torrentLabel is a torrent's name, or else the start of its hash.
func (c *console) torrentLabel(hash model.InfoHash) string {
	return cmp.Or(c.service.Directory.TorrentName(hash), short(hash))
}

// deleted reports whether the site has unregistered a torrent.
func (c *console) deleted(hash model.InfoHash) bool { return c.service.IsDeleted(hash) }

// leadUpWindows is how much of a swarm's page shows what led up to a window.
const leadUpWindows = 24

// leadUp is where a swarm's page starts, to show a window.
func (c *console) leadUp(startMs int64) int64 {
	return max(0, startMs-leadUpWindows*c.service.Directory.Policy().WindowMs)
}

func number(n any) float64 { return reflect.ValueOf(n).Convert(reflect.TypeFor[float64]()).Float() }

func share(part, whole any) float64 {
	if number(whole) <= 0 {
		return 0
	}
	return 100 * max(0, number(part)/number(whole))
}

func count(n any) string {
	digits := strconv.FormatFloat(number(n), 'f', 0, 64)
	for i := len(digits) - 3; i > 0; i -= 3 {
		digits = digits[:i] + "," + digits[i:]
	}
	return digits
}

func duration(ms int64) string {
	switch seconds := float64(ms) / 1000; {
	case seconds < 10:
		return fmt.Sprintf("%.1f s", seconds)
	case seconds < 120:
		return fmt.Sprintf("%.0f s", seconds)
	case seconds < 2*3600:
		return fmt.Sprintf("%.0f min", seconds/60)
	case seconds < 48*3600:
		return fmt.Sprintf("%.0f h", seconds/3600)
	default:
		return fmt.Sprintf("%.0f days", seconds/86400)
	}
}

func contains(members []model.MemberID, member model.MemberID) bool {
	return slices.Contains(members, member)
}

// notableResidual is where a residual is drawn as speaking against the claim.
// It affects only the colour.
const notableResidual = 3

type residualCell struct {
	Text, Class string
}

func residual(value *float64) residualCell {
	switch {
	case value == nil:
		return residualCell{"–", "quiet"}
	case *value >= 100:
		return residualCell{"+" + count(*value), "adverse"}
	case *value >= notableResidual:
		return residualCell{fmt.Sprintf("%+.1f", *value), "adverse"}
	}
	return residualCell{fmt.Sprintf("%+.1f", *value), ""}
}
