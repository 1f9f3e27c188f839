// Package upkeep gathers what each node knows only in its own memory, and an operator must not miss:
// its certificates, the backups that it has served, the steps that keep failing, and what a bridge has told it. None of it is replicated,
// since whoever told it tells it again, so the overview is a merge of the answers of the nodes that are up.
package upkeep

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/report"
)

// These are the limits of the alerts in deploy/alerts.yml.
const (
	followerBehindMs = 60_000
	backupStaleMs    = 26 * 60 * 60 * 1000
	expiringMs       = 7 * model.DayMs
)

// Node is one node's answer.
type Node struct {
	StartedAtMs int64 `json:"started_at"`
	// Announces counts them since then, as report.CountAnnounces takes them.
	Announces    map[string]int64 `json:"announces"`
	Certificates []Certificate    `json:"certificates"`
	Backups      Backups          `json:"backups"`
	Bridge       *BridgeNote      `json:"bridge"`
	Failures     []Failure        `json:"failures,omitempty"`
}

// Certificate is the one that a port serves.
type Certificate struct {
	Node        uint64   `json:"node"`
	Port        string   `json:"port" help:"announce or api."`
	Names       []string `json:"names"`
	IssuedAtMs  int64    `json:"issued_at"`
	ExpiresAtMs int64    `json:"expires_at"`
	RenewsAtMs  int64    `json:"renews_at,omitempty" help:"When the cluster will renew it. Absent if the operator supplies it."`
	Provisional bool     `json:"provisional,omitempty" help:"Whether it only stands in until the authority has issued one. No client trusts it."`
	Failure     string   `json:"failure,omitempty" help:"Why this node's last attempt to get one failed."`
}

// Backups is what the nodes have seen of them since they started.
type Backups struct {
	FileAtMs     int64            `json:"file_at" help:"When the last backup in one file was stored, or 0."`
	FollowedToMs int64            `json:"followed_to" help:"The last moment that a continuous backup can restore, or 0."`
	Places       map[string]int64 `json:"places" help:"The same for each place whose follower has asked within a day."`
}

// BridgeNote is what a bridge has to say. Each takes the place of the last.
type BridgeNote struct {
	AtMs       int64              `json:"at" help:"Set by the node."`
	LastsMs    int64              `json:"lasts_ms" help:"For how long the warnings are shown."`
	Warnings   []string           `json:"warnings"`
	Comparison *report.Comparison `json:"comparison" help:"From a bridge that watches."`
}

// Overview is all nodes' answers as one.
type Overview struct {
	AtMs                 int64         `json:"at"`
	Partial              bool          `json:"partial,omitempty" help:"Whether some node has not answered."`
	Warnings             []string      `json:"warnings"`
	Certificates         []Certificate `json:"certificates"`
	Backups              Backups       `json:"backups"`
	TorrentsWithoutFiles int           `json:"torrents_without_files" help:"The served torrents that no witness can audit."`
}

// Answers is what the nodes that are up have said.
type Answers struct {
	Nodes    []Node
	Complete bool
}

// LatestNote is empty if no node has one.
func (a Answers) LatestNote() (latest BridgeNote) {
	for _, node := range a.Nodes {
		if node.Bridge != nil && node.Bridge.AtMs > latest.AtMs {
			latest = *node.Bridge
		}
	}
	return latest
}

// Announces adds the nodes' counts up.
func (a Answers) Announces() report.Announces {
	var sinceMs int64
	byCause := map[string]int64{}
	for _, node := range a.Nodes {
		for cause, count := range node.Announces {
			byCause[cause] += count
		}
		sinceMs = max(sinceMs, node.StartedAtMs)
	}
	announces := report.CountAnnounces(byCause)
	announces.Partial, announces.SinceMs = !a.Complete, sinceMs
	return announces
}

// Overview merges the answers, and says what is amiss.
func (a Answers) Overview(torrentsWithoutFiles int, nowMs int64) Overview {
	o := Overview{AtMs: nowMs, Partial: !a.Complete, TorrentsWithoutFiles: torrentsWithoutFiles, Backups: Backups{Places: map[string]int64{}}}
	for _, node := range a.Nodes {
		o.Certificates = append(o.Certificates, node.Certificates...)
		o.Backups.FileAtMs, o.Backups.FollowedToMs = max(o.Backups.FileAtMs, node.Backups.FileAtMs), max(o.Backups.FollowedToMs, node.Backups.FollowedToMs)
		for place, storedMs := range node.Backups.Places {
			o.Backups.Places[place] = max(o.Backups.Places[place], storedMs)
		}
	}
	slices.SortFunc(o.Certificates, func(a, b Certificate) int { return cmp.Or(cmp.Compare(a.Node, b.Node), cmp.Compare(a.Port, b.Port)) })
	if note := a.LatestNote(); nowMs-note.AtMs < note.LastsMs {
		o.Warnings = note.Warnings
	}
	o.Warnings = slices.Concat(a.failureWarnings(), o.Warnings, certificateWarnings(o.Certificates, nowMs), o.Backups.warnings(a.Complete && len(a.Nodes) == 1, nowMs))
	if torrentsWithoutFiles > 0 {
		o.Warnings = append(o.Warnings, fmt.Sprintf("Torrents without their file: %d. No witness can audit their members. "+
			"Check the bridge's --torrents and its log, or import the files.", torrentsWithoutFiles))
	}
	return o
}

// failuresShownMax keeps the status short while a dead shard fails a step of every other.
const failuresShownMax = 5

func (a Answers) failureWarnings() (warnings []string) {
	var all []Failure
	for _, node := range a.Nodes {
		all = append(all, node.Failures...)
	}
	slices.SortFunc(all, byAge)
	for _, f := range all[:min(len(all), failuresShownMax)] {
		cause, _, _ := strings.Cut(f.Error, "\n")
		warnings = append(warnings, fmt.Sprintf("The step %q of shard %s has failed since %s: %s", f.Step, f.Shard, Time(f.SinceMs), cause))
	}
	if more := len(all) - failuresShownMax; more > 0 {
		warnings = append(warnings, fmt.Sprintf("Further steps that keep failing: %d. The nodes' logs name them.", more))
	}
	return warnings
}

// certificateWarnings leaves out those that have expired, which the status's repairs have. It says each thing once.
func certificateWarnings(certificates []Certificate, nowMs int64) (warnings []string) {
	add := func(format string, values ...any) {
		if text := fmt.Sprintf(format, values...); !slices.Contains(warnings, text) {
			warnings = append(warnings, text)
		}
	}
	for _, c := range certificates {
		names, leftMs := strings.Join(c.Names, ", "), c.ExpiresAtMs-nowMs
		if c.Provisional {
			add("Node %d has no certificate for %s yet, so clients refuse its HTTPS.", c.Node, names)
		} else if leftMs > 0 && leftMs < min(expiringMs, (c.ExpiresAtMs-c.IssuedAtMs)/4) {
			add("The certificate for %s expires at %s.", names, Time(c.ExpiresAtMs))
		}
		if c.Failure != "" {
			add("Node %d could not get a certificate, and will try again: %s", c.Node, c.Failure)
		}
	}
	return warnings
}

func (b *Backups) warnings(alone bool, nowMs int64) (warnings []string) {
	for _, place := range slices.Sorted(maps.Keys(b.Places)) {
		if b.Places[place] == 0 {
			warnings = append(warnings, fmt.Sprintf("The continuous backup at %s has no base yet. If that lasts, read its follower's log.", place))
		} else if nowMs-b.Places[place] > followerBehindMs {
			warnings = append(warnings, fmt.Sprintf("The continuous backup at %s has nothing after %s. Check its follower.", place, Time(b.Places[place])))
		}
	}
	switch lastMs := max(b.FileAtMs, b.FollowedToMs); {
	case lastMs == 0 && len(b.Places) == 0 && alone:
		warnings = append(warnings, "This node is alone and knows of no backup, so the loss of its disk would lose everything. Start a continuous backup (docs/install.md).")
	case lastMs != 0 && nowMs-lastMs > backupStaleMs:
		warnings = append(warnings, fmt.Sprintf("No backup has anything after %s.", Time(lastMs)))
	}
	return warnings
}

// Sentences describes the backups.
func (b Backups) Sentences() (sentences []string) {
	for _, place := range slices.Sorted(maps.Keys(b.Places)) {
		state := "has nothing to restore yet"
		if storedMs := b.Places[place]; storedMs != 0 {
			state = "reaches " + Time(storedMs)
		}
		sentences = append(sentences, fmt.Sprintf("The continuous backup at %s %s.", place, state))
	}
	if len(b.Places) == 0 && b.FollowedToMs != 0 {
		sentences = append(sentences, fmt.Sprintf("A continuous backup reaches %s.", Time(b.FollowedToMs)))
	}
	if b.FileAtMs != 0 {
		sentences = append(sentences, fmt.Sprintf("The last backup in one file was stored at %s.", Time(b.FileAtMs)))
	}
	if len(sentences) == 0 {
		return []string{"The nodes have seen no backup since they started."}
	}
	return sentences
}

// Renewal says who renews the certificate, and when.
func (c Certificate) Renewal() string {
	switch {
	case c.Provisional:
		return "not issued yet"
	case c.RenewsAtMs != 0:
		return "by the cluster, at " + Time(c.RenewsAtMs)
	}
	return "by the operator"
}

// Time writes Unix milliseconds for an operator.
func Time(ms int64) string { return time.UnixMilli(ms).UTC().Format("2006-01-02 15:04:05 UTC") }
